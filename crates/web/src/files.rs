//! The page's files. They hold nothing of any cluster, so they are served without the token.

use axum::{
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 12] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/icon.svg", "image/svg+xml", include_str!("../page/icon.svg")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../page/style.css")),
    ("/common.js", SCRIPT, include_str!("../page/common.js")),
    ("/job.js", SCRIPT, include_str!("../page/job.js")),
    ("/layout.js", SCRIPT, include_str!("../page/layout.js")),
    ("/lists.js", SCRIPT, include_str!("../page/lists.js")),
    ("/main.js", SCRIPT, include_str!("../page/main.js")),
    ("/paint.js", SCRIPT, include_str!("../page/paint.js")),
    ("/refresh.js", SCRIPT, include_str!("../page/refresh.js")),
    ("/task.js", SCRIPT, include_str!("../page/task.js")),
    ("/timeline.js", SCRIPT, include_str!("../page/timeline.js")),
];

pub(crate) fn find(path: &str) -> Option<Response> {
    let (_, kind, text) = FILES.into_iter().find(|file| file.0 == path)?;
    Some(([(CONTENT_TYPE, kind)], text).into_response())
}
