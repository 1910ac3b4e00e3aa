//! The times that `kiln exec` shows a native program.

use std::process::Command;

use super::Farm;

/// A farm whose image has `stat`, once `script` has run in the folder above `src` and `image`.
fn farm_after(script: &str) -> Farm {
    let mut farm = Farm::start("--nodes 1");
    farm.image = farm.cluster.path("image");
    kiln_test_modules::write_image(farm.image.as_ref(), &["stat"]).unwrap();
    run_here(&farm, script);
    farm
}

fn run_here(farm: &Farm, script: &str) {
    let mut shell = Command::new("sh");
    assert!(
        shell.args(["-ec", script]).current_dir(farm.cluster.path("")).status().unwrap().success()
    );
}

#[test]
fn a_script_sees_real_times_whatever_it_reads_and_is_called() {
    let farm = farm_after(
        r"cd src; echo >a; :>empty; mkdir folder; ln -s a link; echo >../image/header
          touch -hd @1000 * ../image/header
          printf '#!/bin/sh\ncat a empty >/dev/null; stat -c %%Y $FILES' >cc; chmod +x cc; cp cc ../image/bin/gcc",
    );
    for (script, files) in [("./cc", "a"), ("gcc", "a empty"), ("sh cc gcc", "folder link /header")]
    {
        let printed = farm.printed(&["--env", &format!("FILES={files}")], script);
        assert_eq!(printed, "1000\n".repeat(files.split(' ').count()), "{script}");
    }
}

#[test]
fn a_mount_has_real_times_where_a_symlink_of_the_image_leads_it() {
    let farm = farm_after("touch -d @1000 src/a");
    let dir = format!("--dir={}::/linked/sdk", farm.cluster.path("src"));
    assert_eq!(farm.printed(&[&dir, "--times=real"], "stat -c %Y /linked/sdk/a"), "1000\n");
}

#[test]
fn a_key_finds_its_job_after_a_change_of_times_but_not_of_bytes() {
    let farm = farm_after("echo >src/a");
    let run = || farm.sh(&["--json", "--key=step", "--times=real"], "stat a");
    let job = run().ok()["job"].take();
    run_here(&farm, "touch -d @1000 src src/a");
    assert_eq!(run().ok()["job"], job);
    run_here(&farm, "echo edited >src/a");
    run().fails("key_in_use");
}

#[test]
fn anothers_write_to_an_image_through_a_mapping_is_seen() {
    const WRITER: &str = r#"
import mmap, subprocess, sys, time
file = open(sys.argv[1], "r+b")
mapped = mmap.mmap(file.fileno(), 0)
for text in b"1", b"2":
    mapped[:1] = text
    time.sleep(0.05)  # A file that has only just changed is read again in any case.
    subprocess.run(["unshare", "-r", *sys.argv[2:]], check=True)
"#;
    let farm = farm_after("printf 0 >image/db; chown 65534 image/db");
    let kiln = farm.shell(&["--no-cache"], "cat /db");
    let mut writer = Command::new("python3");
    writer.args(["-c", WRITER, &farm.cluster.path("image/db")]).arg(kiln.get_program());
    writer.args(kiln.get_args()).envs(kiln.get_envs().filter_map(|it| Some(it.0).zip(it.1)));
    let output = writer.output().unwrap();
    assert_eq!(output.stdout, b"12", "{output:?}");
}
