//! Builds CPython into the module that runs Python tasks, and finds a project's files and images.
//!
//! There is one such module for all projects, so a cluster compiles it once. A project's code is a
//! tree beside each task's arguments, and each call declares the task that it wants.
//! `journal/python-interpreter.md` and `journal/python-code.md` say why.

mod home;
mod images;
mod interpreter;
mod project;
mod snapshot;

pub use home::Home;
pub use images::{Image, native_sdk};
pub use interpreter::{build_interpreter, cpython, installed_path, interpreter};
pub use project::Project;
