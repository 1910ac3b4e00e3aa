//! The web page, and the guarded HTTP server that it is served by.

mod page;
mod server;
mod token;

pub use page::page;
pub use server::serve;
pub use token::{BadToken, Token};
