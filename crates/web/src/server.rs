//! An HTTP server that shows a cluster only to requests with the token. Unauthenticated connections
//! cannot crowd out authenticated ones.
//!
//! A link has the token in its path. The page moves it to the browser's storage, so that the address
//! can be sent to others. It is never a cookie, because a browser sends a cookie to every port of
//! its host, and other people's programs may listen on this one.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    Router,
    http::{HeaderValue, Request, StatusCode, header},
    response::{IntoResponse, Redirect, Response},
};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::{
    net::{TcpListener, TcpStream},
    task::AbortHandle,
    time::sleep,
};
use tower_service::Service;

use crate::{AccessToken, files};

pub(crate) const MAX_CONNECTIONS: usize = 256;
const MAX_HEAD_BYTES: usize = 16 << 10;
/// A connection is closed if a request's head takes longer than this to begin and end.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// The pause after `accept` fails, which usually means that the process is out of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Security headers. Even if a guest's text were ever interpreted as markup, it could run no script
/// and contact no other site.
const HEADERS: [(header::HeaderName, &str); 4] = [
    (
        header::CONTENT_SECURITY_POLICY,
        "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
    ),
    (header::REFERRER_POLICY, "no-referrer"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::CACHE_CONTROL, "no-store"),
];

/// Serves the page's files and `routes` for ever. A request for one of those routes must present `token`, either as `Authorization: Bearer` or
/// as the first segment of its path, which is removed before routing.
pub async fn serve(listener: TcpListener, token: AccessToken, routes: Router) -> ! {
    let mut connections = VecDeque::<(AbortHandle, Arc<AtomicBool>)>::new();
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        connections.retain(|(task, _)| !task.is_finished());
        if connections.len() >= MAX_CONNECTIONS {
            // Close the oldest unauthenticated connection, so that those cannot use up the limit.
            let unauthenticated = connections
                .iter()
                .position(|(_, is_authenticated)| !is_authenticated.load(Relaxed));
            if let Some((task, _)) = connections.remove(unauthenticated.unwrap_or(0)) {
                task.abort();
            }
        }
        let connection = HttpConnection {
            token: token.clone(),
            routes: routes.clone(),
            is_authenticated: Arc::default(),
        };
        let is_authenticated = connection.is_authenticated.clone();
        connections
            .push_back((tokio::spawn(connection.serve(socket)).abort_handle(), is_authenticated));
    }
}

/// Authenticates and routes the requests of one connection.
struct HttpConnection {
    token: AccessToken,
    routes: Router,
    /// Whether any of its requests has shown the token.
    is_authenticated: Arc<AtomicBool>,
}

impl HttpConnection {
    async fn serve(self, socket: TcpStream) {
        let service = service_fn(|request| self.answer(request));
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
        http.max_buf_size(MAX_HEAD_BYTES);
        // Whatever went wrong, the connection is over.
        _ = http.serve_connection(TokioIo::new(socket), service).await;
    }

    async fn answer(&self, request: Request<Incoming>) -> Result<Response, hyper::Error> {
        let path = request.uri().path();
        let mut response = match files::find(path).or_else(|| self.follow_link(path)) {
            Some(response) => response,
            None => match self.authenticate(request) {
                Some(request) => self.routes.clone().call(request).await.into_response(),
                None => unauthorized(),
            },
        };
        response
            .headers_mut()
            .extend(HEADERS.map(|(name, it)| (name, HeaderValue::from_static(it))));
        Ok(response)
    }

    /// Sends a browser from a link to the page. The address is relative, since a proxy may add a prefix.
    fn follow_link(&self, path: &str) -> Option<Response> {
        let path = path.strip_prefix('/')?;
        let (shown, page) = path.strip_suffix('/').map_or((path, "./"), |shown| (shown, "../"));
        let redirect = || Redirect::to(&format!("{page}?token={shown}")).into_response();
        self.token.is(shown).then(redirect)
    }

    fn authenticate(&self, mut request: Request<Incoming>) -> Option<Request<Incoming>> {
        let bearer = request.headers().get(header::AUTHORIZATION);
        let bearer = bearer.and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
        if !bearer.is_some_and(|shown| self.token.is(shown)) {
            let path = request.uri().path_and_query()?.as_str().strip_prefix('/')?;
            let (shown, rest) = path.split_at(path.find('/')?);
            *request.uri_mut() = self.token.is(shown).then(|| rest.parse().ok())??;
        }
        self.is_authenticated.store(true, Relaxed);
        Some(request)
    }
}

fn unauthorized() -> Response {
    let headers = [(header::WWW_AUTHENTICATE, "Bearer"), (header::CONNECTION, "close")];
    let advice = "This needs a token. Use the whole link that `kiln web` or `kiln run` printed.\n";
    (StatusCode::UNAUTHORIZED, headers, advice).into_response()
}

#[cfg(test)]
mod tests;
