//! The times that `kiln exec` shows a native program.

use std::{
    fs::File,
    io::Read,
    process::{Command, Stdio},
};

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
fn a_script_sees_the_times_of_an_images_folders_and_symlinks() {
    let farm = farm_after("touch -hd @1000 image/bin image/linked");
    assert_eq!(farm.printed(&[], "stat -c %Y /bin /linked"), "1000\n1000\n");
}

#[test]
fn a_script_sees_times_before_1970() {
    let farm = farm_after("touch -d @-1000.5 src/a image/b");
    assert_eq!(farm.printed(&[], "stat -c %Y a /b"), "-1001\n-1001\n");
}

#[test]
fn a_file_that_is_standard_input_has_its_own_time_and_mode() {
    let farm = farm_after("echo text >input");
    for (time, mode) in [(1000, 640), (2000, 640), (2000, 755)] {
        run_here(&farm, &format!("touch -d @{time} input; chmod {mode} input"));
        let input = File::open(farm.cluster.path("input")).unwrap();
        let output = farm.shell(&["--cache"], "stat -c '%Y %a' -").stdin(input).output().unwrap();
        assert_eq!(String::from_utf8_lossy(&output.stdout), format!("{time} {mode}\n"));
    }
}

#[test]
fn a_pipe_can_be_mounted_for_a_program_that_sees_real_times() {
    let farm = Farm::start("--nodes 1");
    let (reader, mut writer) = std::io::pipe().unwrap();
    std::io::Write::write_all(&mut writer, b"text").map(|()| drop(writer)).unwrap();
    let mut shell = farm.shell(&["--times=real", "--dir=/dev/stdin::/in"], "cat /in");
    assert_eq!(shell.stdin(reader).output().unwrap().stdout, b"text");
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

#[test]
fn files_come_back_with_the_times_that_the_program_left() {
    let farm =
        farm_after("cd src; mkdir d; echo 1 >a; echo 2 >b; echo 3 >d/c; touch -d @1000 a b d/c");
    kiln_test_modules::write_image(farm.image.as_ref(), &["touch"]).unwrap();
    let flags = ["-o", &farm.cluster.path("")];
    // The first line is of known programs, which see derived times.
    farm.printed(&flags, "chmod +x a; mv d e");
    farm.printed(&flags, ":>>b; cp -p b copy; touch -d @946684800 set; :>z; sleep 0.05; :>later");
    run_here(
        &farm,
        r#"cd src; [ later -nt z ]; [ z -nt set ]
        [ "$(echo $(stat -c %Y a b e/c copy set))" = "1000 1000 1000 1000 946684800" ]"#,
    );
}

#[test]
fn folders_and_symlinks_come_back_with_the_times_that_the_program_left() {
    let farm = farm_after(
        "cd src; mkdir -p d/in edited grown touched; ln -s none d/link; echo >edited/a
         touch -hd @1000 d/* *",
    );
    kiln_test_modules::write_image(farm.image.as_ref(), &["touch"]).unwrap();
    let flags = ["-o", &farm.cluster.path("")];
    farm.printed(&flags, "mv d e");
    farm.printed(
        &flags,
        "cp -a e copy; echo >>edited/a; :>grown/a; ln -s e new; touch -hd @2000 touched new",
    );
    let (dir, tool) =
        (format!("--dir={}::/src", farm.cluster.path("src")), kiln_test_modules::FILES_TOOL);
    let words = ["exec", &dir, "-o", flags[1], tool, "mv /src/e /src/f", "append /src/edited/a 1"];
    assert!(farm.cluster.command(&words).status().unwrap().success());
    let script = "echo $(stat -c %Y f f/* copy copy/* edited touched new); [ grown -nt touched ]";
    assert_eq!(farm.printed(&[], script), "1000 ".repeat(7) + "2000 2000\n");
}

#[test]
fn outputs_are_older_than_a_source_that_was_saved_while_they_were_made() {
    let farm = farm_after("echo old >src/a; ln -s sh image/bin/cc");
    // A compile's result lists no times.
    for (line, output) in [("sh rules", "made"), ("sh rules", "copied"), ("cc rules", "made")] {
        farm.cluster.write("src/rules", "cp a made; cp -p a copied; head -c 1M /dev/zero");
        let mut shell = farm.shell(&["-o", &farm.cluster.path("")], line);
        let mut kiln = shell.stdin(Stdio::null()).stdout(Stdio::piped()).spawn().unwrap();
        // It writes no file until all that it prints has been read.
        kiln.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        run_here(&farm, "echo new >>src/a; sleep 0.05");
        assert!(kiln.wait_with_output().unwrap().status.success());
        run_here(
            &farm,
            &format!("cd src; [ a -nt {output} ]; [ {output} -nt rules -o {output} = copied ]"),
        );
    }
}
