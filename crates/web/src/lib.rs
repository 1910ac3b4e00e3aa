//! The web page, and the guarded HTTP server that it is served by.

mod server;
mod token;

pub use server::serve;
pub use token::{BadToken, Token};
