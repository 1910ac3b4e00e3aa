//! Prints the processor seconds that one case takes outside Kiln.

fn main() {
    let case = std::env::args().nth(1).expect("name a case");
    println!("{}", speed::measure(&case, || cpu_time::ThreadTime::now().as_duration()));
}
