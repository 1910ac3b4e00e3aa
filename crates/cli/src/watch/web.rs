//! `kiln web`, and the link that is printed when a job starts.
//!
//! The page is served by a client, with its user's credential. So it shows what that user may see,
//! it stops when the credential is revoked, and no node needs a second port.

use std::{
    fs::{self, DirBuilder, File, TryLockError},
    io::{self, Write},
    net::{SocketAddr, TcpListener},
    os::{
        fd::{AsFd, OwnedFd},
        unix::{fs::DirBuilderExt, process::CommandExt},
    },
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::{Context as _, Result};
use axum::{
    Json, Router,
    http::{StatusCode, header},
    routing::get,
};
use kiln_client::{Client, Error};
use kiln_net::NetError;
use kiln_types::JobId;
use kiln_web::Token;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::{
    Context,
    context::state_dir,
    operate::{metrics, storage},
    output::note,
};

/// Set to `off`, it keeps `kiln run` from starting the page.
const SWITCH_VARIABLE: &str = "KILN_WEB";
const ANY_LOCAL_PORT: &str = "127.0.0.1:0";
const CHECK_CLUSTER_EVERY: Duration = Duration::from_secs(3);
const MISSED_CHECKS: u32 = 3;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Where to listen. It is plain HTTP, so put a TLS proxy or a tunnel before any other machine.
    #[arg(long, default_value = ANY_LOCAL_PORT, value_name = "HOST:PORT")]
    listen: SocketAddr,
    /// A file with the token that requests must show. Default: a new one each time.
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Listens on the socket that is its standard input, and ends when the cluster does.
    #[arg(long, hide = true)]
    background: bool,
}

pub async fn run(context: &Context, args: Args) -> Result<()> {
    let client = context.connect().await?;
    let token = args.token_file.as_deref().map_or_else(|| Ok(Token::generate()), read_token)?;
    let listener = match args.background {
        true => TcpListener::from(io::stdin().as_fd().try_clone_to_owned()?),
        false => announce(context, args.listen, &token)?,
    };
    listener.set_nonblocking(true)?;
    let routes = routes(client.clone());
    tokio::select! {
        never = kiln_web::serve(listener.try_into()?, token, routes) => never,
        () = cluster_is_gone(&client), if args.background => Ok(()),
    }
}

fn routes(client: Client) -> Router {
    let page = kiln_web::page(client.clone());
    let scraped = client.clone();
    let metrics = async move || {
        ([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], metrics::gather(&scraped).await)
    };
    let storage = async move || match storage::report(&client).await {
        Ok((json, _)) => Ok(Json(json)),
        Err(error) => Err((StatusCode::BAD_GATEWAY, format!("{error:#}"))),
    };
    page.route("/api/storage", get(storage)).route("/metrics", get(metrics))
}

fn read_token(path: &Path) -> Result<Token> {
    let read = || anyhow::Ok(fs::read_to_string(path)?.trim().parse()?);
    read().with_context(|| format!("cannot use the token in {}", path.display()))
}

fn announce(context: &Context, address: SocketAddr, token: &Token) -> Result<TcpListener> {
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    if !address.ip().is_loopback() {
        note("warning: the token and all that the page shows will cross the network unencrypted");
    }
    let link = format!("http://{}/{token}/", listener.local_addr()?);
    context.print(json!({ "link": link }), &link).map(|()| listener)
}

/// Returns when no contact has let this client in for a while.
async fn cluster_is_gone(client: &Client) {
    let mut missed = 0;
    while missed < MISSED_CHECKS {
        sleep(CHECK_CLUSTER_EVERY).await;
        missed += 1;
        for &contact in client.contacts() {
            let answer = timeout(CHECK_CLUSTER_EVERY, client.node_stats(contact, false)).await;
            if let Ok(Ok(_) | Err(Error::Net(NetError::Denied(_)))) = answer {
                missed = 0;
                break;
            }
        }
    }
}

/// Prints the link to a job's page, and first starts the page if it is not being served.
pub fn link(context: &Context, client: &Client, job: JobId) {
    if context.json || std::env::var_os(SWITCH_VARIABLE).is_some_and(|it| it == "off") {
        return;
    }
    match find_or_start(context, client) {
        Ok(link) => note(format!("watch it at {link}#/job/{job}")),
        Err(error) => note(format!("no web page ({error:#}); `kiln web` serves one")),
    }
}

/// There is one process for each cluster and credential. It holds a lock on the file with its link.
fn find_or_start(context: &Context, client: &Client) -> Result<String> {
    let dir = state_dir().context("there is no home folder")?.join("web");
    DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
    let turn = File::open(&dir)?;
    turn.lock()?;
    let flags = context.flags()?;
    let identity = format!("{flags:?} {} {:?}", client.user(), client.contacts());
    let path = dir.join(&blake3::hash(identity.as_bytes()).to_hex()[..16]);
    let mut file = File::options().create(true).append(true).open(&path)?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => return Ok(fs::read_to_string(&path)?),
        other => other?,
    }
    let (listener, token) = (TcpListener::bind(ANY_LOCAL_PORT)?, Token::generate());
    let link = format!("http://{}/{token}/", listener.local_addr()?);
    file.set_len(0).and_then(|()| file.write_all(link.as_bytes()))?;
    fs::write(path.with_extension("token"), token.to_string())?;

    // Whoever reads a pipe that this process inherited would otherwise wait for the page to end.
    close_fds::set_fds_cloexec(3, &[]);
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["web", "--background", "--token-file"]).arg(path.with_extension("token"));
    command
        .args(flags.into_iter().flat_map(|(flag, _, path)| [flag.into(), path]))
        .current_dir("/")
        .process_group(0);
    command.stdin(OwnedFd::from(listener)).stdout(file).stderr(Stdio::null()).spawn()?;
    Ok(link)
}
