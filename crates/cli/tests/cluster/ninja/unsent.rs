//! Steps that need what Kiln does not send.

use std::{fs, process::Command};

use super::{RULE, Site};
use crate::harness::{Cluster, Running, noise};

/// Prints `place=1` only on the cluster.
const WHERE: &str = "echo place=$$CCACHE_DISABLE";

/// A store cannot compress these, so they would be in its files as they are.
fn secret() -> Vec<u8> {
    noise(4096).into_iter().filter(|it| !b"\0\n".contains(it)).collect()
}

/// `dd conv=swab` makes the secret of this, as an encoding that no search sees through.
fn swapped_secret() -> Vec<u8> {
    secret().chunks_exact(2).flat_map(|it| [it[1], it[0]]).collect()
}

impl Site {
    fn write_secret(&self, name: &str) -> String {
        self.cluster.write(&self.path(name), secret())
    }

    fn has_sent_secret(&self) -> bool {
        self.has_sent(&secret()[100..132])
    }

    fn has_sent(&self, bytes: &[u8]) -> bool {
        let pattern = self.cluster.write("pattern", bytes);
        let mut grep = Command::new("grep");
        grep.env("LC_ALL", "C").args(["-rqsFf", &pattern]).arg(&self.cluster.dir);
        grep.status().unwrap().success()
    }
}

#[test]
fn a_step_that_moves_removes_or_lists_a_folder_takes_in_all_of_it() {
    let site = Site::start();
    let lines = [
        "mv d0 e",
        "rm -rf d1; mkdir d1",
        "cat d2/t.* >out2",
        "ls -A d3 >out3",
        "cp -r d4 copy",
        "ls -AR d5 >out5",
        "rm d6/*.log",
        "for f in d7/*; do test ! -s $$f || echo $$f; done >out7",
    ];
    let mut edges = String::new();
    for (index, line) in lines.iter().enumerate() {
        site.write(&format!("build/d{index}/f"), "text");
        site.write(&format!("build/d{index}/empty.key"), "");
        for name in ["t.key", ".git/config", "run.log"] {
            site.write_secret(&format!("build/d{index}/{name}"));
        }
        edges += &format!("build out{index}: do\n  line = {line}; touch out{index}\n");
    }
    site.write("build/.kilnignore", "*.log\n");
    site.describe(&(edges + "build last: do out0 out2 out4\n  line = touch last"));
    assert!(site.compare_with_ninja(&[]).0);
    site.assert_settled();
    assert!(!site.has_sent_secret());
}

#[test]
fn a_step_that_lists_a_folder_and_leaves_the_unsent_alone_stays_on_the_cluster() {
    let site = Site::start();
    for name in [".git/config", ".env", "src/.git/config", "src/.env", "src/tls.key"] {
        site.write_secret(name);
    }
    site.write("src/other/.ninja_log", "");
    site.write("src/a.txt", "a");
    fs::hard_link(site.path("src/a.txt"), site.path("src/b.txt")).unwrap();
    site.describe(&format!(
        "build out: do ../src/a.txt\n  line = cd ../src; test a.txt -ef b.txt && \
           (cat *.txt; ls -A . ..) >../build/out; {WHERE}"
    ));
    let (succeeded, said) = site.compare_with_ninja(&[]);
    assert!(succeeded && said.contains("place=1") && !said.contains("warning"), "{said}");
    site.assert_settled();
    assert!(!site.has_sent_secret());
}

#[test]
fn nothing_private_is_sent_even_if_it_is_named_or_copied_until_it_is_added() {
    let site = Site::start();
    let beside = [".env.local", ".envrc", "id_rsa", "server.pem", "credentials.json", "tls.KEY~"];
    let beside = beside.map(|it| format!("project/src/{it}"));
    let apart = ["signing.pem", ".ssh/deploy", "project/keys/signing.key"].map(String::from);
    let keys =
        apart.iter().chain(&beside).map(|it| site.cluster.write(&format!("home/{it}"), secret()));
    let (keys, diary) = (Vec::from_iter(keys), site.cluster.write("home/diary", secret()));
    let mut edges = format!(
        "build read: do\n  line = cp {diary} read\nbuild here: do read\n  line = cp read here\n  pool = console\n"
    );
    for (index, key) in keys.iter().enumerate() {
        edges += &format!(
            "build a{index}: do {key}\n  line = cp {key} a{index} && cp a{index} side{index}\n\
             build b{index}: do a{index}\n  line = cp side{index} b{index}\n"
        );
    }
    site.describe(&format!("{edges}build last: do b0 here\n  line = touch last; {WHERE}"));
    let (succeeded, said) = site.compare_with_ninja(&[]);
    assert!(succeeded && said.contains("place=1"), "{said}");
    assert!(keys.iter().all(|it| said.contains(&format!("looked for {it}"))), "{said}");
    site.assert_settled();
    assert!(!site.has_sent_secret());

    site.kiln(&["--dir", &keys[1], "a1"]);
    assert!(site.has_sent_secret());
}

/// Whether a second job sends the secret, once these edges have put it in `out`.
#[track_caller]
fn leaks(site: &Site, edges: &str) -> bool {
    _ = fs::remove_dir_all(site.path(""));
    site.write("build/.git/HEAD", "");
    site.write("build/.kilnignore", "notes");
    for name in ["a.key", ".ssh/deploy", "notes"] {
        site.write_secret(&format!("build/{name}"));
    }
    site.describe(&format!("{edges}\nbuild last: do || out\n  line = touch last"));
    site.kiln(&[]);
    assert_eq!(fs::read(site.path("build/out")).unwrap(), secret());
    site.has_sent_secret()
}

#[test]
fn a_private_file_that_a_command_names_is_not_sent_although_only_this_machine_reached_it() {
    let site = Site::start();
    for edges in [
        "build out: do\n  line = cat .git/HEAD && cp a.key out",
        "build out: do\n  line = cat .git/HEAD && cp notes out",
        "build out: do\n  line = cp .ssh/deploy out\n  pool = console",
        "build a: do\n  line = cp a.key side; touch a\n\
         build out: do || a\n  line = cp side out\n  pool = console",
    ] {
        assert!(!leaks(&site, edges), "{edges}");
    }
}

#[test]
fn a_private_file_that_only_this_machine_reached_is_not_sent_although_nothing_names_it() {
    let site = Site::start();
    site.cluster.write("home/.aws/token", secret());
    for pattern in ["*.key", "not*", ".s*/*", "~/.aw*/*"] {
        let edges = format!("build out: do\n  line = cat .git/HEAD && cp {pattern} out");
        assert!(!leaks(&site, &edges), "{pattern}");
    }
}

#[test]
fn what_is_made_from_a_secret_is_not_sent_after_ninja_or_the_loss_of_the_cache() {
    let site = Site::start();
    site.cluster.write(&site.path("build/a.key"), swapped_secret());
    site.write_secret(".env");
    site.describe(
        "build by_ninja: do\n  line = cat ../.e* >copy; cat *.key | dd conv=swab >by_ninja\n\
         build by_kiln: do\n  line = cat *.key | dd conv=swab >side; touch by_kiln\n\
         build other: do\n  line = touch other",
    );
    assert!(site.ninja(&["by_ninja"]).0);
    site.kiln(&["by_kiln", "--local", "by_kiln"]);
    fs::remove_dir_all(site.cluster.path("cache")).unwrap();
    site.kiln(&["other"]);
    assert!(!site.has_sent_secret());
}

#[test]
fn a_secret_that_ninja_encoded_into_an_undeclared_file_is_not_sent() {
    let site = Site::start();
    site.cluster.write(&site.path("build/a.key"), swapped_secret());
    site.describe(
        "build a: do\n  line = dd conv=swab <a.key >side; :>a\nbuild b: do\n  line = :>b",
    );
    assert!(site.ninja(&["a"]).0);
    site.kiln(&["b"]);
    assert!(!site.has_sent_secret(), "it was sent");
}

/// This is an open bug: see journal/ninja-secrets.md.
#[test]
#[should_panic = "it was sent"]
fn a_secret_that_the_generator_scrambled_into_a_steps_input_is_not_sent() {
    let site = Site::start();
    site.cluster.write(&site.path("build/a.key"), swapped_secret());
    site.write_secret("build/table");
    site.describe("build out: do table\n  line = cp table out");
    site.kiln(&[]);
    assert!(!site.has_sent_secret(), "it was sent");
}

#[test]
fn a_password_that_the_generator_copied_stays_here_and_a_setting_does_not() {
    let site = Site::start();
    let password = "Zq7Xk-29fLm4Pw";
    let settings =
        "DEBUG=true\nHOST=localhost\nPASS=password\nSECRET=0123456789abcdef\nPWD=/usr/bin";
    site.write(".env", &format!("{settings}\nDB_PASSWORD={password}\n"));
    site.write("build/plain.h", &format!("#define PASSWORD \"{password}\"\n"));
    site.write("build/encoded.h", "WnE3WGstMjlmTG00UHc=");
    site.write("src/config.h", password);
    site.write(
        "build/settings.h",
        "/* Asks for a password */\nS(true, \"localhost\", \"0123456789abcdef\", \"/usr/bin\")\n",
    );
    let echo = format!("echo {password}");
    let lines = ["cat plain.h", "cat encoded.h", "cat ../src/config.h", &echo, "cat settings.h"];
    let edges = lines.iter().enumerate().map(|(index, line)| {
        format!("build out{index}: do\n  line = {line} >out{index}; {WHERE}:{index}\n")
    });
    site.describe(&String::from_iter(edges));
    let (succeeded, said) = site.compare_with_ninja(&[]);
    assert!(succeeded && said.contains("place=1:4"), "{said}");
    assert_eq!(said.matches("\nplace=:").count(), 4, "{said}");
    site.assert_settled();

    // The old password may still open something.
    site.write(".env", "DB_PASSWORD=another-one\n");
    ["build/out3", "build/out4"].iter().for_each(|it| fs::remove_file(site.path(it)).unwrap());
    site.write(
        "build/build.ninja",
        &(site.read("build/build.ninja") + "build new: do\n  line = :>new\n"),
    );
    site.kiln(&[]);
    assert!(!site.has_sent(password.as_bytes()));
}

#[test]
fn what_git_ignores_or_the_generator_left_is_sent_only_if_a_step_needs_it() {
    let site = Site::start();
    site.write(".git/HEAD", "");
    site.write(".gitignore", "*.local\nvault/\nsdk/\nbuild/\n");
    site.write(".env", "DEBUG=true");
    for name in ["src/mine.local", "src/vault/notes", "build/cache.txt"] {
        site.write_secret(name);
    }
    for name in ["src/used.local", "src/sdk/deep/a", "build/table"] {
        site.write(name, name);
    }
    (0..20).for_each(|it| site.write(&format!("build/parts/{it}.txt"), "part\n"));
    site.write(
        "src/make.sh",
        "set -e; ls ../src; cat table; for it in parts/*; do read a <$it; test $a = part; done\n\
         cd ../src; cat used.local; cat sdk/deep/a",
    );
    site.describe(&format!(
        "build out: do ../src/make.sh\n  line = sh ../src/make.sh >out && {WHERE}"
    ));
    let (succeeded, said) = site.compare_with_ninja(&[]);
    assert!(succeeded && said.contains("place=1") && !said.contains("warning"), "{said}");
    site.assert_settled();
    assert!(!site.has_sent_secret());
}

#[test]
fn many_ignored_folders_do_not_bring_a_step_here() {
    let site = Site::start();
    site.write(".gitignore", "**/deps/**\n");
    (0..20).for_each(|it| site.write(&format!("src/deps/{it}/inner/a.h"), "a"));
    site.write(
        "src/make.sh",
        &String::from_iter((0..20).map(|it| format!("cat ../src/deps/{it}/inner/a.h\n"))),
    );
    site.describe("build out: do ../src/make.sh\n  line = sh -e ../src/make.sh >out");
    assert!(site.assert_same_as_ninja(&[]));
}

#[test]
fn a_build_file_that_only_its_owner_may_read_keeps_nothing_here() {
    let site = Site::start();
    site.describe(&format!(
        "build a: do\n  line = :>a\nbuild b: do a\n  line = ln -f a b; {WHERE}"
    ));
    assert!(site.run("chmod", &["600", "build/build.ninja"]).0 && site.ninja(&[]).0);
    let mut running = site.start_kiln(&[]);
    assert!(running.finish().0 && !running.stderr().contains("private"), "{}", running.stderr());
}

#[test]
fn a_secret_with_an_ordinary_name_is_known_by_its_mode_or_its_contents() {
    let site = Site::start();
    let key = [b"-----BEGIN OPENSSH PRIVATE KEY-----\n", &secret()[..]].concat();
    site.cluster.write(&site.path("src/deploy"), key);
    ["src/token", "src/vault/notes"].iter().for_each(|it| _ = site.write_secret(it));
    ["src/a", "strict/b"].iter().for_each(|it| site.write(it, it));
    assert!(site.run("chmod", &["go=", "src/token", "src/vault", "strict", "strict/b"]).0);
    site.describe(&format!(
        "build out: do ../src/a ../strict/b\n  line = cat ../src/a ../strict/b >out; {WHERE}"
    ));
    let (succeeded, said) = site.compare_with_ninja(&[]);
    assert!(succeeded && said.contains("place=1"), "{said}");
    assert!(!site.has_sent_secret());
}

#[test]
fn a_step_that_ran_here_for_want_of_a_file_runs_again_only_if_what_it_reads_changes() {
    let site = Site::start();
    site.write(
        "src/make.sh",
        "set -e; top=..; cat $top/src/.env $top/ext/deep/u; cat ../src/more $top/src/lib.sh",
    );
    site.describe(
        "build a: do ../src/make.sh\n  line = sh ../src/make.sh >a && echo a >>log\n\
         build c: do a\n  line = cat a >c && echo c >>log",
    );
    let names = ["src/.env", "ext/deep/u", "src/more", "src/lib.sh"];
    names.iter().for_each(|it| site.write(it, "0"));
    assert!(site.compare_with_ninja(&[]).0);
    for (name, text) in names.into_iter().zip(["1000", "1100", "1110", "1111"]) {
        site.assert_settled();
        site.write(name, "1");
        assert_eq!((site.kiln(&[]), &*site.read("build/c")), ((2, 2), text));
    }
    assert_eq!(site.read("build/log"), "a\nc\n".repeat(1 + names.len()));
}

#[test]
#[should_panic = "the output is stale"]
fn a_step_that_gave_up_on_the_cluster_follows_a_file_whose_path_it_computes_later() {
    let site = Site::start();
    site.write("build/.env", "data");
    site.describe("build out: do\n  line = name=`cat .env` && cp $$name out");
    for text in ["one", "two"] {
        site.write("build/data", text);
        site.kiln(&[]);
        assert_eq!(site.read("build/out"), text, "the output is stale, as under Ninja");
    }
}

#[test]
fn this_machine_is_not_captured_for_a_cluster_that_cannot_run_it() {
    let cluster = Cluster::start_with("--nodes 1");
    cluster.write("build/build.ninja", [RULE, "build out: do\n  line = touch out\n"].concat());
    let mut command = cluster.command(&["ninja", "-C", &cluster.path("build")]);
    let mut running = Running::start(command.env("XDG_CACHE_HOME", cluster.path("cache")));
    assert!(!running.finish().0 && running.stderr().contains("no node or pool"));
}

#[test]
fn a_real_failure_stops_a_build_in_which_another_was_only_for_want_of_a_file() {
    let site = Site::start();
    site.write("build/.env", "private");
    site.describe(
        "build a: do\n  line = cp .env a\n\
         build bad: do a\n  line = exit 3\n\
         build slow: do a\n  line = sleep 600",
    );
    assert!(site.kiln_fails(&[]).contains("FAILED: bad\n"));
}

#[test]
fn a_computed_path_is_found_beside_a_project_that_is_where_tools_look_in_passing() {
    let (mut site, top) = (Site::start(), tempfile::tempdir_in("/dev/shm").unwrap());
    site.project = format!("{}/project", top.path().display());
    site.write("src/make.sh", "up=..; cat $up/$up/ext/u || echo default");
    site.write("../ext/u", "mine");
    site.describe("build out: do ../src/make.sh\n  line = sh ../src/make.sh >out");
    assert!(site.compare_with_ninja(&[]).0);
    assert_eq!(site.read("build/out"), "mine");
    site.assert_settled();
}

#[test]
fn a_step_finds_and_leaves_files_in_its_users_caches_and_settings() {
    let site = Site::start();
    let mut edges = String::new();
    let folders =
        [("~/.$$it", "home/.cache"), ("~/.my$$it", "home/.mycache"), ("$$XDG_CACHE_HOME", "cache")];
    for (index, (spelled, folder)) in folders.iter().enumerate() {
        site.cluster.write(&format!("{folder}/sdk"), "mine");
        edges += &format!(
            "build in{index}: do\n  line = it=cache; cat {spelled}/sdk >in{index} || :\n\
             build out{index}: do\n  line = it=cache; mkdir -p {spelled}; :>{spelled}/new; :>out{index}\n"
        );
    }
    site.describe(&edges);
    site.kiln(&[]);
    for (index, (_, folder)) in folders.iter().enumerate() {
        assert_eq!(site.read(&format!("build/in{index}")), "mine");
        assert!(fs::exists(site.cluster.path(&format!("{folder}/new"))).unwrap(), "{folder}");
    }
}

#[test]
fn an_edit_in_an_unsent_folder_is_noticed_however_large_that_is() {
    let site = Site::start();
    site.write("build/.kilnignore", "art");
    site.write("build/art/film", "");
    fs::File::create(site.path("build/art/film")).unwrap().set_len(2 << 30).unwrap();
    site.describe("build out: do\n  line = cat art/*.txt >out");
    for text in ["old", "new"] {
        site.write("build/art/a.txt", text);
        site.kiln(&[]);
        assert_eq!(site.read("build/out"), text);
    }
}

#[test]
fn a_commit_in_a_worktree_is_noticed() {
    let site = Site::start();
    site.write("build/.git", "gitdir: ../main/worktrees/w\n");
    site.describe("build out: do\n  line = read label folder <.git && cp $$folder/HEAD out");
    for commit in ["one", "two"] {
        site.write("main/worktrees/w/HEAD", commit);
        site.kiln(&[]);
        assert_eq!(site.read("build/out"), commit);
    }
}

#[test]
fn an_old_password_stays_here_when_a_file_or_a_command_that_has_it_changes() {
    let (site, password) = (Site::start(), "Zq7Xk-29fLm4Pw");
    for (round, current) in [password, "another-one", "a-third-one"].into_iter().enumerate() {
        site.write(".env", &format!("DB_PASSWORD={current}\n"));
        site.write("build/config.h", &format!("{password} {round}"));
        site.describe(&format!(
            "build a: do config.h\n  line = cp config.h a; {WHERE}\n\
             build b: do\n  line = echo {password} {round} >b; {WHERE}"
        ));
        let mut running = site.start_kiln(&[]);
        assert!(
            running.finish().0 && !running.stderr().contains("place=1"),
            "{}",
            running.stderr()
        );
    }
    assert!(!site.has_sent(password.as_bytes()));
}
