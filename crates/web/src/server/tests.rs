//! The server, as clients with and without the token see it.

use std::net::SocketAddr;

use axum::routing::get;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    task::spawn_blocking,
};

use super::*;

async fn start() -> (SocketAddr, AccessToken) {
    let (listener, token) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), AccessToken::generate());
    let address = listener.local_addr().unwrap();
    let routes = Router::new().route("/secret", get(async || "the secret"));
    tokio::spawn(serve(listener, token.clone(), routes));
    (address, token)
}

/// All that comes back, which is nothing if the connection is reset.
async fn ask(address: SocketAddr, path: &str, header: &str) -> String {
    let mut socket = TcpStream::connect(address).await.unwrap();
    let request = format!("GET {path} HTTP/1.1\r\nconnection: close\r\n{header}\r\n\r\n");
    _ = socket.write_all(request.as_bytes()).await;
    let mut answer = String::new();
    _ = socket.read_to_string(&mut answer).await;
    answer
}

#[tokio::test]
async fn only_a_request_with_the_token_is_answered() {
    let ((address, token), other) = (start().await, AccessToken::generate());
    for (path, header, status) in [
        (format!("/{token}/secret"), "a: b".into(), 200),
        ("/secret".into(), format!("authorization: Bearer {token}"), 200),
        ("/secret".into(), "a: b".into(), 401),
        ("//secret".into(), "authorization: Bearer ".into(), 401),
        ("/secret".into(), format!("cookie: {token}"), 401),
        (format!("/{other}/secret"), format!("authorization: Bearer {other}"), 401),
        (format!("/{token}/"), "a: b".into(), 303),
        (format!("/{token}"), "a: b".into(), 303),
        (format!("/{other}/"), "a: b".into(), 401),
        (format!("/{token}0/secret"), "a: b".into(), 401),
    ] {
        let answer = ask(address, &path, &header).await;
        assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{path}: {answer}");
        assert_eq!(answer.contains("the secret"), status == 200);
    }
}

#[tokio::test]
async fn an_oversized_request_is_refused() {
    let (address, token) = start().await;
    let header = format!("a: {}", "b".repeat(4 * MAX_HEAD_BYTES));
    assert!(!ask(address, &format!("/{token}/secret"), &header).await.contains("the secret"));
}

#[tokio::test]
async fn idle_unauthenticated_connections_make_room_for_a_holder_of_the_token() {
    let (address, token) = start().await;
    let mut unauthenticated = Vec::new();
    for _ in 0..MAX_CONNECTIONS {
        unauthenticated.push(TcpStream::connect(address).await.unwrap());
    }
    assert!(ask(address, &format!("/{token}/secret"), "a: b").await.contains("the secret"));
    let closed = tokio::time::timeout(IDLE_TIMEOUT / 2, unauthenticated[0].read(&mut [0])).await;
    assert!(matches!(closed, Ok(Ok(0) | Err(_))));
}

#[tokio::test(start_paused = true)]
async fn an_idle_connection_is_closed() {
    let mut socket = TcpStream::connect(start().await.0).await.unwrap();
    socket.write_all(b"GET / HT").await.unwrap();
    // The paused clock leaps whenever all tasks wait, so one long timeout could fire before the
    // kernel has passed anything on. A nap on a blocking thread holds the clock for a moment.
    let began = tokio::time::Instant::now();
    while !matches!(socket.try_read(&mut [0; 1024]), Ok(0)) {
        assert!(began.elapsed() < 10 * IDLE_TIMEOUT, "the connection is still open");
        spawn_blocking(|| std::thread::sleep(Duration::from_millis(5))).await.unwrap();
        tokio::time::advance(IDLE_TIMEOUT / 10).await;
    }
    assert!(began.elapsed() >= IDLE_TIMEOUT, "the connection was closed early");
}
