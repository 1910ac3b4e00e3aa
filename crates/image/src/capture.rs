//! Which of a machine's files belong in its image.
//!
//! An image is stored on a farm that others use, so three rules keep secrets out. Only the system's
//! folders of programs are taken, with a few named parts of `/etc`. Of those, only what every user
//! of the machine may read is taken. And what is named as keys and credentials are, or holds a
//! private key, is left out even so.

use std::{
    ffi::OsStr,
    fs::{self, Metadata},
    io,
    ops::RangeInclusive,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use rustix::fs::FileType;

/// These are taken, with all that is under them. A last `*` stands for any ending of the name.
const TAKEN: &[&str] = &[
    "bin",
    "sbin",
    "lib",
    "lib32",
    "lib64",
    "libx32",
    "usr",
    "etc/alternatives",
    "etc/ld.so.*",
    "etc/ld-musl-*",
    "etc/os-release",
    "etc/debian_version",
    "etc/fonts",
    "etc/groff",
    "etc/java-*",
    "etc/locale.alias",
    "etc/magic",
    "etc/perl",
    "etc/python*",
    "etc/sgml",
    "etc/xml",
];

/// Configuration, where secrets are usually kept, people's projects, and large folders that no tool reads.
const LEFT_OUT: &[&str] = &[
    "usr/etc",
    "usr/local/etc",
    "usr/local/var",
    "usr/local/src",
    "usr/src",
    "usr/tmp",
    "usr/lib/credstore*",
    "usr/lib/environment.d",
    "usr/lib/systemd",
    "usr/lib/firmware",
    "usr/lib/modules",
    "lib/credstore*",
    "lib/environment.d",
    "lib/systemd",
    "lib/firmware",
    "lib/modules",
    "usr/share/doc",
    "usr/share/man",
];

/// Names that are left out wherever they are, in any case. A `*` at either end stands for anything.
/// Those that begin with a dot may be folders too.
const SECRET_NAMES: &[&str] = &[
    ".aws",
    ".docker",
    ".env",
    ".env.*",
    ".envrc",
    ".git",
    ".git-credentials",
    ".gnupg",
    ".htpasswd",
    ".kube",
    ".netrc",
    ".pgpass",
    ".pypirc",
    ".ssh",
    ".vault-token",
    "*npmrc",
    "*_history",
    "credentials",
    "credentials.json",
    "credentials.toml",
    "credentials.yaml",
    "credentials.yml",
    "client_secret.json",
    "client_secrets.json",
    "pip.conf",
    "secrets.json",
    "secrets.toml",
    "secrets.yaml",
    "secrets.yml",
    "service-account.json",
    "service_account.json",
    "id_dsa*",
    "id_ecdsa*",
    "id_ed25519*",
    "id_rsa*",
    "ssh_host_*",
    "*.env",
    "*.jks",
    "*.key",
    "*.keystore",
    "*.keytab",
    "*.p12",
    "*.pem",
    "*.pfx",
    "*.ppk",
    "*.tfstate",
];

/// A folder of a user's settings, with their tokens. A file of this name describes a kernel.
const SETTINGS_FOLDER: &str = ".config";
/// Sources, templates and public keys may begin as secrets' names do.
const PUBLIC_ENDINGS: [&str; 9] =
    [".c", ".cc", ".cpp", ".example", ".h", ".hpp", ".in", ".pub", ".py"];
/// A copy of a secret is one too.
const BACKUP_ENDINGS: [&str; 5] = ["~", ".bak", ".backup", ".old", ".orig"];

/// The sizes of a file that is a private key, perhaps with its certificates.
const KEY_BYTES: RangeInclusive<u64> = 32..=32 << 10;
/// Most files are of these kinds, and are not searched. A key in one is an example that tools need.
const CODE_ENDINGS: [&str; 22] = [
    "a", "c", "cc", "cmake", "cpp", "d", "go", "gz", "h", "hpp", "html", "js", "mo", "o", "pm",
    "png", "py", "pyc", "rb", "rs", "so", "ts",
];

/// Files to add, with their texts. Tools look up their own user and host, and the machine's own
/// lists of those would name its people. They agree with what the sandbox shows a command.
pub const MADE_UP_FILES: [(&str, &str); 4] = [
    ("etc/group", "kiln:x:1000:\nnogroup:x:65534:\n"),
    ("etc/hosts", "127.0.0.1 localhost kiln\n"),
    ("etc/nsswitch.conf", "passwd: files\ngroup: files\nhosts: files\n"),
    ("etc/passwd", "kiln:x:1000:1000::/tmp:/bin/sh\n"),
];

/// The variables of a captured image. The user's own are no part of it, as they often hold secrets.
pub const ENV: [&str; 2] =
    ["PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin", "LANG=C.UTF-8"];

/// Whether an entry belongs in the image, given that its folder does. The path is relative to the
/// machine's root, and the metadata is the entry's own, even if it is a symlink.
pub fn includes(path: &Path, metadata: &Metadata) -> bool {
    includes_by_mode(path, metadata.mode())
}

/// Like [`includes`], given the entry's type and permissions as `stat` has them.
pub fn includes_by_mode(path: &Path, mode: u32) -> bool {
    let kind = FileType::from_raw_mode(mode);
    let is_folder = kind == FileType::Directory;
    // No tree can hold any other name.
    let Some(names) = path.iter().map(OsStr::to_str).collect::<Option<Vec<_>>>() else {
        return false;
    };
    // Whether the path and the rule agree as far as both go.
    let agrees = |rule: &str| rule.split('/').zip(&names).all(|(rule, name)| matches(rule, name));
    let is_under = |rule: &&str| names.len() >= rule.split('/').count() && agrees(rule);
    let is_taken = TAKEN.iter().any(|it| is_under(it) || is_folder && agrees(it));
    let name = names.last().unwrap_or(&"");
    let is_public = match kind {
        FileType::Directory => mode & 0o005 == 0o005,
        FileType::RegularFile => mode & 0o004 != 0,
        kind => kind == FileType::Symlink,
    };
    is_taken
        && is_public
        && !LEFT_OUT.iter().any(is_under)
        && !is_named_like_a_secret(name, is_folder)
}

/// Whether a file or a folder has a name that keys, credentials or a user's settings have.
pub fn is_named_like_a_secret(name: &str, is_folder: bool) -> bool {
    let name = &*name.to_lowercase();
    let name = BACKUP_ENDINGS.iter().find_map(|it| name.strip_suffix(it)).unwrap_or(name);
    if PUBLIC_ENDINGS.iter().any(|it| name.ends_with(it)) {
        return false;
    }
    // Many libraries have a package that is named `credentials`.
    let applies = |rule: &&str| matches(rule, name) && (rule.starts_with('.') || !is_folder);
    SECRET_NAMES.iter().any(applies) || is_folder && name == SETTINGS_FOLDER
}

/// Whether a file has a private key in one of the usual forms of text, given what `stat` says of it.
pub fn holds_private_key(path: &Path, mode: u32, len_bytes: u64) -> bool {
    let may_be_key =
        FileType::from_raw_mode(mode).is_file() && KEY_BYTES.contains(&len_bytes) && !is_code(path);
    may_be_key && fs::read(path).is_ok_and(|it| has_private_key(&String::from_utf8_lossy(&it)))
}

/// Whether a file is named as sources, and what is built from them, are.
pub fn is_code(path: &Path) -> bool {
    path.extension().is_some_and(|it| CODE_ENDINGS.iter().any(|code| it == *code))
}

fn has_private_key(text: &str) -> bool {
    // In JSON, as a service account's key is, the line ends in an escape.
    let begins_key = |block: &str| {
        block.split_once("-----").is_some_and(|(label, rest)| {
            label.contains("PRIVATE KEY") && rest.starts_with(['\r', '\n', '\\'])
        })
    };
    let is_key = |line: &str| {
        ["PuTTY-User-Key-File-", "AGE-SECRET-KEY-1"].iter().any(|it| line.starts_with(it))
    };
    text.split("-----BEGIN ").skip(1).any(begins_key) || text.lines().any(is_key)
}

/// All that belongs in the image of the machine whose root this is, in order, and relative to that.
pub fn paths(root: &Path) -> io::Result<Vec<PathBuf>> {
    let (mut paths, mut folders) = (Vec::new(), vec![PathBuf::new()]);
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(root.join(&folder))? {
            let entry = entry?;
            let (path, metadata) = (folder.join(entry.file_name()), entry.metadata()?);
            if includes(&path, &metadata)
                && !holds_private_key(&entry.path(), metadata.mode(), metadata.len())
            {
                folders.extend(metadata.is_dir().then(|| path.clone()));
                paths.push(path);
            }
        }
    }
    paths.sort_unstable();
    Ok(paths)
}

fn matches(rule: &str, name: &str) -> bool {
    match (rule.strip_prefix('*'), rule.strip_suffix('*')) {
        (Some(ending), _) => name.ends_with(ending),
        (_, Some(beginning)) => name.starts_with(beginning),
        _ => rule == name,
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;

    #[test]
    fn programs_and_headers_are_taken_and_secrets_are_not() {
        let taken = [
            "etc/java-17-openjdk/security/java.security",
            "etc/ld.so.conf.d/a.conf",
            "etc/python3.11/sitecustomize.py",
            "lib64/ld.so",
            "usr/bin/cc",
            "usr/include/key.h",
            "usr/lib/python3/credentials/__init__.py",
            "usr/link",
            "usr/share/linux/.config",
        ];
        let secret = [
            "etc/passwd",
            "etc/shadow",
            "etc/ssh/ssh_host_rsa_key",
            "home/a/notes",
            "lib/credstore/service",
            "lib/environment.d/tokens.conf",
            "library/notes",
            "opt/tool/licence",
            "usr/bin/private",
            "usr/lib/private/public",
            "usr/local/etc/service.conf",
            "usr/local/share/Server.KEY",
            "usr/local/share/id_ed25519_deploy",
            "usr/local/share/server.key.bak",
            "usr/local/share/server.pem~",
            "usr/local/share/ssh_host_rsa_key",
            "usr/local/sdk/signing",
            "usr/local/src/.git/config",
            "usr/local/tool/.config/gh/hosts.yml",
            "usr/local/tool/.htpasswd",
            "usr/local/tool/production.env",
            "usr/local/tool/terraform.tfstate",
            "usr/local/tool/.env",
            "usr/local/tool/credentials",
            "usr/src/app/main.c",
        ];
        let root = tempfile::tempdir().unwrap();
        let set_mode =
            |path: &Path, mode| fs::set_permissions(path, PermissionsExt::from_mode(mode));
        for path in taken.iter().chain(&secret).map(|it| root.path().join(it)) {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            let key = "-----BEGIN EC PRIVATE KEY-----\nAAAA\n";
            fs::write(&path, if path.ends_with("signing") { key } else { "" }).unwrap();
            let made = path.ancestors().take_while(|it| *it != root.path());
            made.for_each(|it| {
                set_mode(it, if it.ends_with("private") { 0o750 } else { 0o755 }).unwrap()
            });
        }
        let link = root.path().join("usr/link");
        fs::remove_file(&link).and_then(|()| symlink("../home", &link)).unwrap();
        let mut found = paths(root.path()).unwrap();
        found.retain(|it| !root.path().join(it).symlink_metadata().unwrap().is_dir());
        assert_eq!(found, taken.map(PathBuf::from));
    }
}
