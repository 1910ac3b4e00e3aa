//! The server, as strangers and holders of the token see it.

use std::net::SocketAddr;

use axum::routing::get;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;

async fn start() -> (SocketAddr, Token) {
    let (listener, token) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Token::generate());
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
    let ((address, token), other) = (start().await, Token::generate());
    for (path, header, status) in [
        (format!("/{token}/secret"), "a: b".into(), 200),
        ("/secret".into(), format!("authorization: Bearer {token}"), 200),
        ("/secret".into(), "a: b".into(), 401),
        ("//secret".into(), "authorization: Bearer ".into(), 401),
        ("/".into(), format!("cookie: {token}"), 401),
        (format!("/{other}/secret"), format!("authorization: Bearer {other}"), 401),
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
async fn silent_strangers_give_way_to_a_holder_of_the_token() {
    let (address, token) = start().await;
    let mut strangers = Vec::new();
    for _ in 0..MAX_CONNECTIONS {
        strangers.push(TcpStream::connect(address).await.unwrap());
    }
    assert!(ask(address, &format!("/{token}/secret"), "a: b").await.contains("the secret"));
    let closed = tokio::time::timeout(IDLE_TIMEOUT / 2, strangers[0].read(&mut [0])).await;
    assert!(matches!(closed, Ok(Ok(0) | Err(_))));
}

#[tokio::test(start_paused = true)]
async fn an_idle_connection_is_closed() {
    let mut socket = TcpStream::connect(start().await.0).await.unwrap();
    socket.write_all(b"GET / HT").await.unwrap();
    socket.read_to_end(&mut Vec::new()).await.unwrap();
}
