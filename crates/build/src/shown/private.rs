//! Tells keys, credentials and settings from the rest of a project.

use std::{fs, io::Read};

use kiln_image::capture::is_named_like_a_secret;

use crate::paths;

/// A bundle of all the world's certificate authorities has a quarter of this.
const MAX_CERTIFICATES_BYTES: u64 = 1 << 20;

/// Whether only `--dir` may send it.
pub fn is_private(place: &str, is_folder: bool) -> bool {
    is_named_like_a_secret(paths::split(place).1, is_folder) && !has_only_certificates(place)
}

/// Most `.pem` files in sources are public, and say so in the label of each block (RFC 7468).
fn has_only_certificates(place: &str) -> bool {
    let is_small = |it: fs::Metadata| it.is_file() && it.len() <= MAX_CERTIFICATES_BYTES;
    let mut text = String::new();
    let is_read = place.ends_with(".pem")
        && fs::metadata(place).is_ok_and(is_small)
        && fs::File::open(place).and_then(|mut it| it.read_to_string(&mut text)).is_ok();
    let mut labels = text.split("-----BEGIN ").skip(1).peekable();
    let is_public = |label: &str| {
        ["CERTIFICATE", "PUBLIC KEY", "X509 CRL", "DH PARAM"].iter().any(|it| label.starts_with(it))
    };
    is_read && labels.peek().is_some() && labels.all(is_public)
}
