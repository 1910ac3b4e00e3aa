//! What a task finds of the system's folders, and of the user's variables.

use serde_json::{Value, json};

use super::{declare_image, prepare, start};
use crate::{
    harness::{Cluster, Running},
    python::assert_says,
};

const NATIVE: &str = "@kiln.task(image='plain')\ndef";
const ASYNC: &str = "@kiln.task\nasync def";

/// Runs a task that gives `expression`, three folders below the cluster's.
fn look(cluster: &Cluster, head: &str, expression: &str) -> Running {
    declare_image(cluster);
    let source = format!(
        "import getpass, gettext, mimetypes, os, tempfile, kiln\n\
         c = lambda: __import__('ctypes').CDLL(None)\n{head} look(): return {expression}\n"
    );
    let script = cluster.write("a/b/c/job.py", source);
    prepare(&script);
    let mut command = cluster.command(&["run", &script, "look", "--json"]);
    command.envs([("QUALITY", "high"), ("USER", "ada"), ("TMP", "/var/tmp"), ("LC_ALL", "C")]);
    Running::start(command.env_remove("LOGNAME").current_dir(cluster.path("a/b/c")))
}

fn answer(cluster: &Cluster, head: &str, expression: &str) -> Value {
    look(cluster, head, expression).ok()["result"].take()
}

#[test]
fn a_quoted_system_path_fails_only_the_task_that_misses_it() {
    let cluster = start("--nodes 1");
    let unused =
        "len(['/usr/bin/env', '/usr', '/usr/lib', '/usr/share', '/var/log', '/etc/group'])";
    assert_eq!(answer(&cluster, NATIVE, unused), 6);
    assert_eq!(
        answer(&cluster, NATIVE, "c().access(b'/usr/bin/no-such', len('/usr/bin/env') * 0)"),
        -1
    );
    for (it, said) in [
        ("c().access(b'/usr/bin/env', 0)", "`/usr/bin/env`"),
        ("c().access(b'/usr/bin/' + b'env', 0)", "`/usr/bin/env`"),
        ("os.listdir(os.path.dirname('/usr/bin/env'))", "listed `/usr/bin`"),
    ] {
        assert_says(&look(&cluster, NATIVE, it).fails("error"), &[said]);
    }
}

#[test]
fn no_folder_of_the_users_is_taken_for_a_tasks_own() {
    let cluster = start("--nodes 1");
    // From the task's working folder, this would once have been `../../../a/none`.
    let paths = "[os.path.exists(it) for it in ['/work/a/none', '/project/a/none']]";
    for head in [ASYNC, NATIVE] {
        assert_eq!(answer(&cluster, head, paths), json!([false, false]));
    }
}

#[test]
fn a_task_has_the_users_name_and_media_types_and_a_locale_of_its_own() {
    let cluster = start("--nodes 1");
    let types = "import json, mimetypes; mimetypes.init(); print(json.dumps(mimetypes.guess_type('a.deb')[0]))";
    let printed = std::process::Command::new("python3").args(["-c", types]).output().unwrap();
    let at_home: Value = serde_json::from_slice(&printed.stdout).unwrap();
    let all = "[getpass.getuser(), os.environ['USER'], os.getenv('LOGNAME'), mimetypes.guess_type('a.deb')[0], \
        gettext.gettext('a'), tempfile.gettempdir()]";
    for head in [ASYNC, NATIVE] {
        assert_eq!(answer(&cluster, head, all), json!(["ada", "ada", null, at_home, "a", "/tmp"]));
    }
}

/// An open bug, which `docs/known-issues.md` describes. This passes only while the bug is there.
#[test]
fn native_code_takes_a_variable_for_unset_and_a_computed_system_path_for_absent() {
    let both = "[c().getenv(b'QUALITY'), c().access(b'/usr/bin/env*'[:-1], 0)]";
    let given = answer(&start("--nodes 1"), NATIVE, both);
    assert_eq!(given, json!([0, -1]), "if this is fixed, make it an ordinary test");
}
