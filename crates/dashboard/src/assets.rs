//! The page's files, compiled in.

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;

macro_rules! files {
    ($($name:literal),*) => { &[$((concat!("/", $name), include_str!(concat!("../web/", $name)))),*] };
}

const FILES: &[(&str, &str)] = files![
    "index.html",
    "style.css",
    "icon.svg",
    "land.json",
    "main.js",
    "api.js",
    "dom.js",
    "fleet.js",
    "metrics.js",
    "map/map.js",
    "map/camera.js",
    "map/geometry.js",
    "map/ground.js",
    "map/traffic.js",
    "panels/parts.js",
    "panels/overview.js",
    "panels/site.js",
    "panels/link.js",
    "panels/call.js",
    "phone/phone.js",
    "phone/media.js"
];

pub fn router() -> Router {
    FILES.iter().fold(Router::new(), |router, &(path, text)| {
        router.route(path.trim_end_matches("index.html"), get(([(CONTENT_TYPE, content_type(path))], text)))
    })
}

fn content_type(path: &str) -> &'static str {
    match path.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css",
        Some("svg") => "image/svg+xml",
        Some("json") => "application/json",
        _ => "text/javascript",
    }
}
