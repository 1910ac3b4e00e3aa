//! A WASI command that knows nothing of Kiln. Each argument is one step of a script.

mod script;

fn main() {
    std::env::args().skip(1).for_each(|step| script::run(&step));
}
