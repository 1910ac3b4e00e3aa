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
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result};
use axum::{
    Json, Router,
    extract::{Request, State},
    http::{StatusCode, header},
    middleware::map_request,
    routing::get,
};
use kiln_client::{Client, Error};
use kiln_net::NetError;
use kiln_types::JobId;
use kiln_web::AccessToken;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::{
    Context,
    context::state_dir,
    objects::pins,
    operate::{audit, metrics, outage::Outage, status, storage},
    output::note,
};

/// Setting this variable to `off` keeps `kiln run` from starting the web server.
const SWITCH_VARIABLE: &str = "KILN_WEB";
const ANY_LOCAL_PORT: &str = "127.0.0.1:0";
const CHECK_CLUSTER_EVERY: Duration = Duration::from_secs(3);
const MISSED_CHECKS: u32 = 3;
/// How long a page that was in use waits for its cluster to come back.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(3600);
const LISTED_ROWS: usize = 500;

#[derive(clap::Args)]
pub struct WebArgs {
    /// The address to listen on. It serves plain HTTP, so use a TLS proxy or a tunnel to reach it
    /// from another machine.
    #[arg(long, default_value = ANY_LOCAL_PORT, value_name = "HOST:PORT")]
    listen: SocketAddr,
    /// A file with the token that requests must present. Default: a new random token.
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Listens on the socket passed as standard input, and exits when the cluster is gone.
    #[arg(long, hide = true)]
    background: bool,
}

pub async fn run(context: &Context, args: WebArgs) -> Result<()> {
    let client = context.connect().await?;
    let token =
        args.token_file.as_deref().map_or_else(|| Ok(AccessToken::generate()), read_token)?;
    let listener = if args.background {
        TcpListener::from(io::stdin().as_fd().try_clone_to_owned()?)
    } else {
        announce(context, args.listen, &token)?
    };
    listener.set_nonblocking(true)?;
    let last_used = Arc::new(Mutex::new(None));
    let used = last_used.clone();
    let routes = routes(context, &client).layer(map_request(move |request: Request| {
        *used.lock().expect("no holder panics") = Some(Instant::now());
        std::future::ready(request)
    }));
    // Whoever removes the state folder, or the token in it, has no more use for the server.
    let is_wanted = || {
        let last_used = *last_used.lock().expect("no holder panics");
        last_used.is_some_and(|it| it.elapsed() < OUTAGE_PATIENCE)
            && args.token_file.as_deref().is_some_and(Path::exists)
    };
    tokio::select! {
        never = kiln_web::serve(listener.try_into()?, token, routes) => never,
        () = cluster_is_gone(&client, is_wanted), if args.background => Ok(()),
    }
}

/// The page, and the calls that give what commands such as `kiln status` print.
fn routes(context: &Context, client: &Client) -> Router {
    type RouteState = State<(Context, Client)>;
    let metrics = async |State((_, client)): RouteState| {
        ([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], metrics::gather(&client).await)
    };
    let storage = async |State((_, client)): RouteState| {
        answer(storage::report(&client).await.map(|it| it.0))
    };
    let status = async |State((context, client)): RouteState| {
        answer(status::report(&context, &client).await)
    };
    let outage = async |State((context, _)): RouteState| {
        Json(Outage::find(&context).await.map(|outage| outage.advice).unwrap_or_default())
    };
    let pins = async |State((_, client)): RouteState| answer(latest_pins(&client).await);
    let audit = async |State((_, client)): RouteState| answer(latest_audit(&client).await);
    let calls = Router::new()
        .route("/api/status", get(status))
        .route("/api/outage", get(outage))
        .route("/api/storage", get(storage))
        .route("/api/pins", get(pins))
        .route("/api/audit", get(audit))
        .route("/metrics", get(metrics));
    kiln_web::page(client.clone()).merge(calls.with_state((context.clone(), client.clone())))
}

async fn latest_pins(client: &Client) -> Result<Value> {
    let all = pins::newest_first(client).await?;
    let mut json = pins::to_json(&all[..all.len().min(LISTED_ROWS)]);
    json["total"] = json!(all.len());
    Ok(json)
}

async fn latest_audit(client: &Client) -> Result<Value> {
    Ok(audit::to_json(&client.audit(LISTED_ROWS, |_| true).await?))
}

fn answer(report: Result<Value>) -> Result<Json<Value>, (StatusCode, String)> {
    report.map(Json).map_err(|error| match error.downcast_ref() {
        Some(Error::NotOperator) => {
            (StatusCode::FORBIDDEN, "Only an operator may see this.".into())
        }
        _ => (StatusCode::BAD_GATEWAY, format!("{error:#}")),
    })
}

fn read_token(path: &Path) -> Result<AccessToken> {
    let read =
        || anyhow::Ok(fs::read_to_string(path)?.trim_start_matches('\u{feff}').trim().parse()?);
    read().with_context(|| format!("cannot use the token in {}", path.display()))
}

fn announce(context: &Context, address: SocketAddr, token: &AccessToken) -> Result<TcpListener> {
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    if !address.ip().is_loopback() {
        note("warning: the token and all that the page shows will cross the network unencrypted");
    }
    let link = format!("http://{}/{token}/", listener.local_addr()?);
    context.print(json!({ "link": link }), &link).map(|()| listener)
}

/// Returns once no contact has accepted this client's credential for several checks in a row, and
/// the page is not wanted.
async fn cluster_is_gone(client: &Client, is_wanted: impl Fn() -> bool) {
    let mut missed = 0;
    while missed < MISSED_CHECKS || is_wanted() {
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
pub fn print_link(context: &Context, client: &Client, job: JobId) {
    if context.json || std::env::var_os(SWITCH_VARIABLE).is_some_and(|it| it == "off") {
        return;
    }
    match find_or_start(context, client) {
        Ok(link) => note(format!("watch it at {link}#/job/{job}")),
        Err(error) => note(format!("no web page ({error:#}); `kiln web` serves one")),
    }
}

/// Returns the link of the background web server, and starts one if there is none. There is one
/// server for each cluster and credential, and it holds a lock on the file that contains its link.
fn find_or_start(context: &Context, client: &Client) -> Result<String> {
    let dir = state_dir().context("there is no home folder")?.join("web");
    DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
    let dir_lock = File::open(&dir)?;
    dir_lock.lock()?;
    let identity = format!("{} {:?}", client.credential().pem(), client.contacts());
    let path = dir.join(&blake3::hash(identity.as_bytes()).to_hex()[..16]);
    let mut file = File::options().create(true).append(true).open(&path)?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => return Ok(fs::read_to_string(&path)?),
        other => other?,
    }
    let listener = TcpListener::bind(ANY_LOCAL_PORT)?;
    let token = AccessToken::generate();
    let link = format!("http://{}/{token}/", listener.local_addr()?);
    file.set_len(0).and_then(|()| file.write_all(link.as_bytes()))?;
    fs::write(path.with_extension("token"), token.to_string())?;

    // Whoever reads a pipe that this process inherited would otherwise wait for the page to end.
    close_fds::set_fds_cloexec(3, &[]);
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["web", "--background", "--token-file"]).arg(path.with_extension("token"));
    command
        .args(context.flags()?.into_iter().flat_map(|(flag, _, path)| [flag.into(), path]))
        .current_dir("/")
        .process_group(0);
    command.stdin(OwnedFd::from(listener)).stdout(file).stderr(Stdio::null()).spawn()?;
    Ok(link)
}
