//! Extended attributes, which no tree holds.

use rustix::fs::{XattrFlags, getxattr, setxattr};

use super::Farm;

/// Gives each of these files and folders its own path as a tag.
fn tag(farm: &Farm, paths: &[&str]) {
    for it in paths {
        let path = farm.cluster.path(&format!("src/{it}"));
        setxattr(path, "user.tag", it.as_bytes(), XattrFlags::empty()).unwrap();
    }
}

fn tag_of(farm: &Farm, path: &str) -> String {
    let (path, mut bytes) = (farm.cluster.path(&format!("src/{path}")), [0; 64]);
    let len = getxattr(path, "user.tag", &mut bytes[..]).unwrap_or(0);
    String::from_utf8_lossy(&bytes[..len]).into()
}

#[test]
fn what_a_program_edits_or_moves_keeps_its_attributes() {
    let farm = Farm::start("--nodes 1");
    for name in ["edited", "moved", "both", "art/a", "art/b", "art/plain"] {
        farm.cluster.write(&format!("src/{name}"), &name[..3]);
    }
    tag(&farm, &["edited", "moved", "both", "art", "art/a", "art/b"]);
    let flags = ["-o", &farm.cluster.path("")];
    farm.printed(&flags, "echo >>edited; mv moved new; mv art assets; mv both x; echo >>x; :>made");
    let paths = ["edited", "new", "x", "assets", "assets/a", "assets/b", "assets/plain", "made"];
    let expected = ["edited", "moved", "both", "art", "art/a", "art/b", "", ""];
    assert_eq!(paths.map(|it| tag_of(&farm, it)), expected);

    let mut unsure = farm.sh(&flags, "rm new; mv x y; echo >>y");
    assert!(!unsure.finish().0 && unsure.stderr().contains("extended attributes"));
    assert_eq!(paths.map(|it| tag_of(&farm, it)), expected);
    farm.printed(&flags, "rm -r assets new; mkdir other; :>stamp");
}

#[test]
fn what_a_step_edits_or_moves_keeps_its_attributes() {
    let farm = Farm::start("--nodes 1");
    let rules = "rule r\n  command = $line; :>$out\n\
                 build one: r\n  line = echo >>edited\nbuild two: r\n  line = mv moved new\n";
    for name in ["build.ninja", "edited", "moved"] {
        farm.cluster.write(&format!("src/{name}"), rules);
    }
    tag(&farm, &["edited", "moved"]);
    let mut ninja = farm.cluster.command(&["ninja", "--image", &farm.image]);
    let output = ninja.current_dir(farm.cluster.path("src")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(["edited", "new"].map(|it| tag_of(&farm, it)), ["edited", "moved"]);
}

/// An open bug: see `journal/bugs/exec-drops-a-files-attributes.md`.
#[test]
#[should_panic = "the copy lacks it"]
fn a_program_can_copy_an_attribute() {
    let farm = Farm::start("--nodes 1");
    farm.cluster.write("src/a", "");
    tag(&farm, &["a"]);
    farm.printed(&["-o", &farm.cluster.path("")], "cp -a a b");
    assert_eq!(tag_of(&farm, "b"), "a", "the copy lacks it");
}
