//! The web page, and the HTTP server that serves it to holders of a token.

mod files;
mod page;
mod server;
mod token;

pub use page::page;
pub use server::serve;
pub use token::{AccessToken, BadToken};
