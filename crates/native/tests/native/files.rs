//! What a command sees of its mounts, and what comes back of its writes.

use std::io::read_to_string;

use kiln_native::{ChangeKind, Changes, Ending, Output};

use crate::{Job, printed, stdout};

tests![
    all_that_a_command_does_to_its_files_comes_back,
    a_folder_of_the_inputs_can_be_renamed,
    a_renamed_folder_keeps_the_modes_and_times_of_all_that_is_in_it,
    a_process_keeps_an_input_folder_that_is_renamed_while_it_is_in_use,
    an_input_folder_is_renamed_in_one_step,
    a_mapping_of_an_input_sees_what_is_written_to_it,
    the_root_has_the_time_of_any_other_mounted_folder,
    holes_take_no_memory_and_are_reported,
    mounts_nest_and_only_what_leads_to_them_is_kept_under_tmp,
    equal_files_at_two_paths_are_two_files,
    what_a_tree_cannot_hold_is_an_ending_of_its_own,
    a_large_folder_lists_whole_and_in_order,
];

/// Each change as a line, with the text of each file.
pub fn changes(output: &Output) -> Vec<String> {
    let lines = output.changes.list().iter().map(|it| match (&it.kind, &it.path) {
        (ChangeKind::Removed, path) => format!("{path} removed"),
        (ChangeKind::Folder, path) => format!("{path}/"),
        (ChangeKind::HardLink(first), path) => format!("{path} = {first}"),
        (ChangeKind::Symlink(target), path) => format!("{path} -> {target}"),
        (&ChangeKind::File { len_bytes, executable }, path) => {
            let text = read_to_string(output.changes.open(path).unwrap()).unwrap();
            assert_eq!(text.len() as u64, len_bytes);
            format!("{path}{}: {text}", if executable { "*" } else { "" })
        }
    });
    lines.collect()
}

pub async fn all_that_a_command_does_to_its_files_comes_back() {
    let names = "a b c d/x e/x f/x g h i j/kept j/x k read".split(' ');
    let files = Vec::from_iter(names.map(|name| (name, "old")));
    let script = "printf +new >>a; rm b; chmod +x c; rm -r d; rm -r e; mkdir e; printf y >e/y
                  rm -r f; printf file >f; rm g; mkdir g; mv h moved; ln i link; printf ! >>link
                  rm j/x; rm k; mkfifo k; cat read; ln -s /usr sym; touch brief; rm brief
                  mkdir -p /out/empty; printf secret >/out/z; chmod 0 /out/z /out; touch /tmp/t";
    let output = Job::start().await.files(&files).sh(script).succeed().await;
    let expected = "out/|out/empty/|out/z: secret|src/a: old+new|src/b removed|src/c*: old|\
        src/d removed|src/e removed|src/e/|src/e/y: y|src/f removed|src/f: file|src/g removed|\
        src/g/|src/h removed|src/i: old!|src/j/x removed|src/k removed|src/link = src/i|\
        src/moved: old|src/sym -> /usr";
    assert_eq!(changes(&output).join("|"), expected);
}

pub async fn a_folder_of_the_inputs_can_be_renamed() {
    let files = [("a/b/c", "1"), ("a/link", "-> b"), ("full/x", "2"), ("p/q", "3"), ("r/s", "4")];
    // `mv` would copy if the call failed.
    let script = "import ctypes, errno, os\n\
        def fails(code, *paths):\n  \
            try: os.rename(*paths)\n  \
            except OSError as error: assert error.errno == code, error\n  \
            else: assert False\n\
        os.rename('a/', '/src/new')\n\
        print(open('new/link/c').read(), os.path.exists('a'))\n\
        fails(errno.ENOTEMPTY, 'new', 'full'); fails(errno.EXDEV, 'full', '/dev/x')\n\
        os.rename('new', '/dev/shm/x'); os.rename('/dev/shm/x', 'new')\n\
        fails(errno.ENOENT, 'absent', 'x'); fails(errno.EBUSY, '/proc', '/elsewhere')\n\
        here = os.open('.', os.O_RDONLY); os.chdir('/')\n\
        assert ctypes.CDLL(None).renameat2(here, b'p', here, b'r', 2) == 0";
    let job = Job::start().await.files(&files).program(&["python3", "-Bc", script]);
    let output = job.succeed().await;
    assert_eq!(stdout(&output), "1 False\n");
    let expected = "src/a removed|src/new/|src/new/b/|src/new/b/c: 1|src/new/link -> b|\
                    src/p removed|src/p/|src/p/s: 4|src/r removed|src/r/|src/r/q: 3";
    assert_eq!(changes(&output).join("|"), expected);
}

async fn a_renamed_folder_keeps_the_modes_and_times_of_all_that_is_in_it() {
    let job = Job::start().await.files(&[("a/b/c", "1"), ("a/shut/d", "2"), ("a/e/f", "3")]);
    let script = "mkdir a/new; chmod 555 a/b a/new; chmod 0 a/shut; touch -d @7 a/e
                  show() { (cd $1; stat -c '%n %a %.9Y' . * b/c); }
                  show a >/tmp/before; mv a z; show z | diff /tmp/before -";
    let expected = "src/a removed|src/z/|src/z/b/|src/z/b/c: 1|src/z/e/|src/z/e/f: 3|src/z/new/|\
                    src/z/shut/|src/z/shut/d: 2";
    assert_eq!(changes(&job.sh(script).succeed().await).join("|"), expected);
}

async fn a_process_keeps_an_input_folder_that_is_renamed_while_it_is_in_use() {
    let job = async || Job::start().await.files(&[("a/b/c", "1"), ("d/e", "2")]);
    let cases = [
        ("cd d; mv ../d ../z; ls", "e\n"),
        ("cd a/b; mv /src/a /src/z; ls; pwd -P", "c\n/src/z/b\n"),
        ("exec 3<d; mv d z; ls /dev/fd/3/", "e\n"),
        ("stat -c %Y /; mv /src /z; ls", "946684800\na\nd\n"),
        ("cd d; mv ../d ../z; until [ -e e ]; do sleep .1; done", ""),
        ("before=$(stat -c %i d); mv d/ z; [ $(stat -c %i z) = $before ]", ""),
        // Only the second run gets as far as the second folder.
        ("cd d; mv ../d ../z; cat e && cd ../a && mv ../a ../y && ls", "2b\n"),
    ];
    for (script, expected) in cases {
        assert_eq!(printed(job().await.sh(script)).await, expected, "{script}");
    }
    let output = job().await.sh("cd d; mv ../d ../z; printf 3 >new").succeed().await;
    assert_eq!(changes(&output).join("|"), "src/d removed|src/z/|src/z/e: 2|src/z/new: 3");
}

async fn an_input_folder_is_renamed_in_one_step() {
    let names = Vec::from_iter((0..500).map(|number| format!("d/{number}")));
    let files = Vec::from_iter(names.iter().map(|name| (&**name, "")));
    let script = "mv d z & while set -- d/*; [ -d d ]; do [ $# = 500 ]; done; wait";
    Job::start().await.files(&files).sh(script).succeed().await;
}

async fn a_mapping_of_an_input_sees_what_is_written_to_it() {
    let job = Job::start().await.files(&[("f", "old")]).with_python();
    let start = "import mmap, os, time\n\
                 f = open('f'); view = lambda: mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ)\n\
                 write = lambda: os.write(os.open('f', os.O_WRONLY), b'new')";
    let cases = [
        "m = view(); write()",
        "write(); m = view()",
        "m = view(); write(); os.remove('f')",
        "m = view(); write()\nwhile m[:] == b'old': time.sleep(.1)",
    ];
    for case in cases {
        let script = format!("{start}\n{case}\nprint(m[:].decode())");
        assert_eq!(printed(job.program(&["python3", "-SBc", &script])).await, "new\n", "{case}");
    }
    let only_read = job.program(&["python3", "-SBc", &format!("{start}\nview()")]);
    assert_eq!(changes(&only_read.succeed().await), [""; 0]);
}

async fn the_root_has_the_time_of_any_other_mounted_folder() {
    let job = Job::start().await.sh("stat -c %Y / /usr");
    assert_eq!(printed(job).await, "946684800\n946684800\n");
}

async fn holes_take_no_memory_and_are_reported() {
    let script = "truncate -s 1T /f; printf x | dd of=/f bs=1 seek=8G conv=notrunc";
    let output = Job::start().await.sh(script).succeed().await;
    let kind = ChangeKind::File { len_bytes: 1 << 40, executable: false };
    assert_eq!(output.changes.list()[0].kind, kind);
    let file = output.changes.open("f").unwrap();
    let data = Changes::next_data(&file, 0).unwrap().unwrap();
    assert!(data.start == 8 << 30 && data.end - data.start <= 2 << 20, "{data:?}");
    assert_eq!(Changes::next_data(&file, data.end).unwrap(), None);
}

async fn mounts_nest_and_only_what_leads_to_them_is_kept_under_tmp() {
    let job = Job::start().await.files(&[("a/old", ""), ("b/kept", ""), ("c", "")]);
    let (inner, tool) = (job.store.tree(&[("new", "")]), job.store.blob("#!/bin/sh\necho ran"));
    let script = "find . /tmp -type f; b/tool; touch /tmp/x /tmp/deep/x /tmp/deep/work/x";
    let job = job.sh(script).mount("/src/a", inner.clone()).mount("/src/b/tool", tool);
    let job = job.mount("/src/c/d", inner.clone()).mount("/tmp/deep/work", inner);
    let output = job.succeed().await;
    let expected = "./a/new\n./b/kept\n./b/tool\n./c/d/new\n/tmp/deep/work/new\nran\n";
    assert_eq!(stdout(&output), expected);
    assert_eq!(changes(&output), ["tmp/deep/work/x: ", "tmp/deep/x: "]);
}

async fn equal_files_at_two_paths_are_two_files() {
    let job = Job::start().await.files(&[("a", "same"), ("b", "same"), ("c/d", "")]);
    let first = printed(job.sh("stat -c '%i' a b c; [ ! a -ef b ]")).await;
    // Their numbers do not depend on what was looked up before.
    assert_eq!(printed(job.sh("ls -lR . >/dev/null; stat -c '%i' a b c")).await, first);
}

async fn what_a_tree_cannot_hold_is_an_ending_of_its_own() {
    let job = Job::start().await.files(&[("link", "-> /usr")]);
    let deep = "import os\nfor _ in range(2100): os.mkdir('d'); os.chdir('d')";
    let cases = [
        (job.sh("touch $(printf '\\377')"), "not UTF-8"),
        (job.sh("ln -s $(printf '\\377') l"), "not UTF-8"),
        (job.program(&["python3", "-Bc", deep]), "too long"),
        (job.sh("ls link/x").mount("/src/link/x", job.store.tree(&[])), "a symlink"),
    ];
    for (job, words) in cases {
        let ending = job.run().await.ending;
        assert!(matches!(&ending, Ending::Misuse(why) if why.contains(words)), "{ending:?}");
    }
}

async fn a_large_folder_lists_whole_and_in_order() {
    let names = Vec::from_iter((0..2048).map(|number| format!("{number:04}")));
    let files = Vec::from_iter(names.iter().map(|name| (&**name, "")));
    assert_eq!(
        printed(Job::start().await.files(&files).sh("ls -U")).await,
        names.join("\n") + "\n"
    );
}
