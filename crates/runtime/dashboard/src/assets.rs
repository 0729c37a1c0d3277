//! The page's files, compiled in.

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;

macro_rules! files {
    ($folder:literal at $path:literal: $($name:literal),*) => {
        &[$((concat!($path, $name), include_str!(concat!($folder, $name)))),*]
    };
}

const FILES: &[(&str, &str)] = files!["../web/" at "/":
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
    "panels/record.js",
    "phone/phone.js",
    "phone/felt.js",
    "phone/media.js"
];

/// The package that any page would use to place a call.
const PACKAGE: &[(&str, &str)] = include!(concat!(env!("OUT_DIR"), "/package.rs"));

pub fn router() -> Router {
    FILES.iter().chain(PACKAGE).fold(Router::new(), |router, &(path, text)| {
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
