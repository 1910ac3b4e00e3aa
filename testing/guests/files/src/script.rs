//! Steps that use the standard library as any program might. Each prints what came of it.

use std::{
    env, fs,
    hash::{BuildHasher, RandomState},
    io::{self, Read, Write},
    thread,
    time::{Duration, Instant, SystemTime},
};

pub fn run(step: &str) {
    if let Err(error) = try_run(&step.split(' ').collect::<Vec<_>>()) {
        println!("{:?}", error.kind());
    }
}

fn try_run(words: &[&str]) -> io::Result<()> {
    let number = |word: &str| word.parse::<u64>().unwrap();
    match *words {
        ["cat", path] => println!("{}", fs::read_to_string(path)?),
        ["head", path, len] => {
            let mut bytes = vec![0; number(len) as usize];
            fs::File::open(path)?.read_exact(&mut bytes)?;
            println!("{}", String::from_utf8_lossy(&bytes));
        }
        ["skim", path] => println!("{}", io::copy(&mut fs::File::open(path)?, &mut io::sink())?),
        ["repeat", count, ref step @ ..] => (0..number(count)).try_for_each(|_| try_run(step))?,
        ["stat", path] => drop(fs::exists(path)?),
        ["open", path] => drop(fs::File::open(path)?),
        ["len", path] => println!("{}", fs::metadata(path)?.len()),
        ["time", path] => println!("{:?}", fs::metadata(path)?.modified()?),
        ["check-time", path, note] => {
            assert_eq!(fs::read_to_string(note)?, format!("{:?}", fs::metadata(path)?.modified()?));
        }
        ["newer", one, other] => {
            println!("{}", fs::metadata(one)?.modified()? > fs::metadata(other)?.modified()?);
        }
        ["ls", path] => {
            let names = fs::read_dir(path)?.map(|entry| entry.unwrap().file_name());
            println!("{:?}", names.collect::<Vec<_>>());
        }
        ["write", path, text] => fs::write(path, text)?,
        ["append", path, text] => write!(fs::File::options().append(true).open(path)?, "{text}")?,
        ["fill", path, mebibytes] => {
            let (mut file, bytes) = (fs::File::create(path)?, vec![7; 1 << 20]);
            (0..number(mebibytes)).try_for_each(|_| file.write_all(&bytes))?;
        }
        ["grow", path, mebibytes] => fs::File::create(path)?.set_len(number(mebibytes) << 20)?,
        ["allocate", mebibytes] => {
            drop(std::hint::black_box(vec![1_u8; (number(mebibytes) as usize) << 20]));
        }
        ["churn", folder, count] => {
            for path in (0..number(count)).map(|name| format!("{folder}/{name}")) {
                fs::write(&path, "x").and_then(|()| fs::remove_file(&path))?;
            }
        }
        ["date", path, seconds] => {
            let time = SystemTime::UNIX_EPOCH + Duration::from_secs(number(seconds));
            let file = fs::File::options().write(true).open(path);
            file.or_else(|_| fs::File::open(path))?.set_modified(time)?;
        }
        ["mkdir", path] => fs::create_dir_all(path)?,
        ["rm", path] => fs::remove_file(path)?,
        ["mv", from, to] => fs::rename(from, to)?,
        ["copy-input"] => drop(io::copy(&mut io::stdin(), &mut io::stdout())?),
        ["print", text] => print!("{text}"),
        ["warn", text] => eprintln!("{text}"),
        ["name"] => println!("{}", env::args().next().unwrap()),
        ["env"] => println!("{:?}", env::vars().collect::<Vec<_>>()),
        ["random"] => println!("{:016x}", RandomState::new().hash_one(0)),
        ["day"] => {
            println!("{}", SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() / 86_400)
        }
        ["sleep", ms] => {
            let (began, duration) = (Instant::now(), Duration::from_millis(number(ms)));
            thread::sleep(duration);
            assert!(began.elapsed() >= duration);
        }
        ["forever", ref step @ ..] => loop {
            try_run(step)?;
        },
        ["exit", code] => std::process::exit(number(code) as i32),
        ["abort"] => std::process::abort(),
        ["thread"] => start_a_thread(),
        ["temp-dir"] => drop(env::temp_dir()),
        ["connect"] => drop(std::net::TcpStream::connect("127.0.0.1:80").unwrap()),
        _ => panic!("there is no step {words:?}"),
    }
    Ok(())
}

#[inline(never)]
fn start_a_thread() {
    thread::spawn(|| ()).join().unwrap();
}
