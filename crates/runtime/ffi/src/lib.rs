//! The caller library's C interface. `include/meshline.h` is generated from this crate.

mod types;

use std::cell::RefCell;
use std::ffi::{CStr, c_char};
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

use types::Lent;
pub use types::{EndReason, Event, EventKind, Packet, Quality, Status, Stream, Summary};

/// One party's end of a call. Any thread may use it; media and events are each taken by one at a time.
/// Given NULL for it, a function does nothing, and returns `MESHLINE_STATUS_INVALID` or zeros.
pub struct Call {
    call: sdk::Call,
    /// What the last packet and the last event point to.
    payload: Mutex<Vec<u8>>,
    lent: Mutex<Lent>,
}

/// The room for the text of an error, with its NUL. A longer one is cut short.
const ERROR_BYTES: usize = 2_048;

thread_local! {
    /// It has no destructor, so an exit handler can still use it.
    static LAST_ERROR: RefCell<[u8; ERROR_BYTES]> = const { RefCell::new([0; ERROR_BYTES]) };
}

fn set_last_error(error: &impl ToString) {
    let text = types::c_string(error);
    let text = text.to_string_lossy();
    let len = text.floor_char_boundary(ERROR_BYTES - 1);
    LAST_ERROR.with_borrow_mut(|buffer| {
        buffer[..len].copy_from_slice(&text.as_bytes()[..len]);
        buffer[len] = 0;
    });
}

/// Why this thread's last `meshline_join` failed, and what to do. It is valid until the thread's next.
#[unsafe(no_mangle)]
pub extern "C" fn meshline_last_error() -> *const c_char {
    LAST_ERROR.with_borrow(|error| error.as_ptr().cast())
}

/// Starts to join a call, and returns at once; NULL on failure. With a `state_file`, joining again after a
/// crash resumes the call with no control message skipped. One that comes again has `meshline_may_be_repeat`.
///
/// # Safety
/// `credential` is the JSON from the app's backend, as a C string. `state_file` is a C string or NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meshline_join(
    credential: *const c_char,
    state_file: *const c_char,
) -> Option<Box<Call>> {
    // SAFETY: as the caller promised.
    unsafe { meshline_join_at_rate(credential, state_file, u32::MAX) }
}

/// As `meshline_join`, but reserves at most `video_kbps` of video at first. With 0 the call begins as audio.
///
/// # Safety
/// As for `meshline_join`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meshline_join_at_rate(
    credential: *const c_char,
    state_file: *const c_char,
    video_kbps: u32,
) -> Option<Box<Call>> {
    // SAFETY: as the caller promised.
    unsafe { meshline_join_with_window(credential, state_file, video_kbps, 1) }
}

/// As `meshline_join_at_rate`, and lets `window` of the other party's messages come in one round trip, from 1 to 1,024.
/// So many can also come again if this party loses its state: see `meshline_may_be_repeat`.
///
/// # Safety
/// As for `meshline_join`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meshline_join_with_window(
    credential: *const c_char,
    state_file: *const c_char,
    video_kbps: u32,
    window: u32,
) -> Option<Box<Call>> {
    let Ok(window @ 1..=sdk::MAX_WINDOW) = window.try_into() else {
        set_last_error(&format!("the window must be from 1 to {} messages", sdk::MAX_WINDOW));
        return None;
    };
    // SAFETY: each is NULL or a C string, as the caller promised.
    let text = |text: *const c_char| (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) });
    let state_file = text(state_file).map(path_of);
    let config =
        sdk::Config { state_file, video: Some(sdk::VideoRate(video_kbps)), window, ..sdk::Config::default() };
    let credential = sdk::parse_credential(&text(credential).unwrap_or_default().to_string_lossy());
    let joined = credential.and_then(|credential| sdk::Call::join(&credential, config));
    let call = joined.map_err(|error| set_last_error(&error)).ok()?;
    Some(Box::new(Call { call, payload: Mutex::default(), lent: Mutex::default() }))
}

/// Sends a media packet on a `MeshlineStream`. It never blocks.
///
/// # Safety
/// `data` points to `len` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meshline_send_media(
    call: Option<&Call>,
    stream: u32,
    data: *const u8,
    len: usize,
) -> Status {
    // SAFETY: as the caller promised.
    unsafe { meshline_send_media_aged(call, stream, data, len, 0) }
}

/// Sends a media packet that was made `age_us` microseconds ago, which counts against its deadline.
/// Packets of video that were made together are one frame, and are dropped together if it does not fit.
///
/// # Safety
/// `data` points to `len` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meshline_send_media_aged(
    call: Option<&Call>,
    stream: u32,
    data: *const u8,
    len: usize,
    age_us: u32,
) -> Status {
    // SAFETY: as the caller promised.
    let (payload, now) = (unsafe { bytes(data, len) }, std::time::Instant::now());
    let (Some(call), Some(stream), Some(payload)) = (call, Stream::numbered(stream), payload) else {
        return Status::Invalid;
    };
    let made = now.checked_sub(Duration::from_micros(age_us.into())).unwrap_or(now);
    call.call.send_media_made_at(made, stream.into(), payload).map_or_else(Status::from, |()| Status::Ok)
}

/// Asks to raise or lower the video rate that is reserved for this party. An event gives the answer.
/// If `jointly`, an increase is granted only together with one that the other party asks for.
#[unsafe(no_mangle)]
pub extern "C" fn meshline_request_video(call: Option<&Call>, video_kbps: u32, jointly: bool) -> Status {
    let Some(call) = call else { return Status::Invalid };
    let request = if jointly { sdk::Call::request_video_jointly } else { sdk::Call::request_video };
    request(&call.call, sdk::VideoRate(video_kbps)).map_or_else(Status::from, |()| Status::Ok)
}

/// The call's round trip and loss.
#[unsafe(no_mangle)]
pub extern "C" fn meshline_quality(call: Option<&Call>) -> Quality {
    call.and_then(|call| call.call.quality()).unwrap_or_default().into()
}

/// Sends a control message of up to 16 KiB, and writes its number to `seq` unless that is NULL.
/// It never blocks: after `MESHLINE_STATUS_FULL`, try again a little later. Room can come without any event.
///
/// # Safety
/// `data` points to `len` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meshline_send_message(
    call: Option<&Call>,
    data: *const u8,
    len: usize,
    seq: Option<&mut u64>,
) -> Status {
    // SAFETY: as the caller promised.
    let (Some(call), Some(body)) = (call, unsafe { bytes(data, len) }) else { return Status::Invalid };
    call.call.try_send_message(body).map_or_else(Status::from, |number| {
        seq.into_iter().for_each(|seq| *seq = number);
        Status::Ok
    })
}

/// Waits for the next media packet, for ever if `timeout_ms` is negative.
/// Its data is valid until this is called again.
///
/// # Safety
/// `packet` points to memory for one.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meshline_next_media(
    call: Option<&Call>,
    timeout_ms: i32,
    packet: *mut Packet,
) -> Status {
    let Some(call) = call.filter(|_| !packet.is_null()) else { return Status::Invalid };
    let (mut payload, was_over) = (call.payload.lock().expect("a panic aborts"), call.call.is_over());
    let Some(next) = call.call.next_media(timeout(timeout_ms)) else { return nothing(was_over, timeout_ms) };
    let age_us = next.sent.elapsed().as_micros() as u32;
    *payload = next.payload;
    // SAFETY: the memory is there, as the caller promised.
    unsafe {
        packet.write(Packet {
            stream: next.stream.into(),
            data: payload.as_ptr(),
            len: payload.len(),
            age_us,
        })
    };
    Status::Ok
}

/// Waits for the next event, for ever if `timeout_ms` is negative. What it points to is valid until this is
/// called again, which also says that the event has been dealt with.
///
/// # Safety
/// `event` points to memory for one.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meshline_next_event(
    call: Option<&Call>,
    timeout_ms: i32,
    event: *mut Event,
) -> Status {
    let Some(call) = call.filter(|_| !event.is_null()) else { return Status::Invalid };
    let (mut lent, was_over) = (call.lent.lock().expect("a panic aborts"), call.call.is_over());
    let Some(next) = call.call.next_event(timeout(timeout_ms)) else { return nothing(was_over, timeout_ms) };
    // SAFETY: the memory is there, as the caller promised.
    unsafe { event.write(lent.lend(next)) };
    Status::Ok
}

/// How many messages the party had sent before it restarted, by its state file. It sends later ones again.
#[unsafe(no_mangle)]
pub extern "C" fn meshline_sent_before(call: Option<&Call>) -> u64 {
    call.and_then(|call| call.call.resumed_from()).map_or(0, sdk::Checkpoint::sent)
}

/// How many of those were acknowledged. No event comes for them, even if the app had yet to take it.
#[unsafe(no_mangle)]
pub extern "C" fn meshline_acked_before(call: Option<&Call>) -> u64 {
    call.and_then(|call| call.call.resumed_from()).map_or(0, sdk::Checkpoint::acked)
}

/// Which incarnation of the other party wrote the message that was just taken. With the message's number this
/// identifies it, so an app can tell when one comes again after a restart.
#[unsafe(no_mangle)]
pub extern "C" fn meshline_message_stream(call: Option<&Call>) -> u32 {
    call.and_then(|call| call.call.stream_in_hand()).unwrap_or(0)
}

/// Whether an earlier run of this party may have been handed the message that was just taken.
#[unsafe(no_mangle)]
pub extern "C" fn meshline_may_be_repeat(call: Option<&Call>) -> bool {
    call.is_some_and(|call| call.call.may_be_repeat())
}

/// The call's figures so far.
#[unsafe(no_mangle)]
pub extern "C" fn meshline_summary(call: Option<&Call>) -> Summary {
    call.map(|call| call.call.summary()).unwrap_or_default().into()
}

/// Once the call has ended: how many of this party's messages were not acknowledged, and may never arrive.
#[unsafe(no_mangle)]
pub extern "C" fn meshline_unacknowledged(call: Option<&Call>) -> u64 {
    call.map_or(0, |call| call.call.summary().unacknowledged)
}

/// Stops sending. Keep taking events until `MESHLINE_EVENT_KIND_ENDED`, while messages are settled.
#[unsafe(no_mangle)]
pub extern "C" fn meshline_hang_up(call: Option<&Call>) {
    call.inspect(|call| call.call.hang_up());
}

/// Frees a call that no other thread is using. If it has not ended, that is like a crash. NULL is ignored.
#[unsafe(no_mangle)]
pub extern "C" fn meshline_free(call: Option<Box<Call>>) {
    drop(call);
}

fn timeout(millis: i32) -> Option<Duration> {
    u64::try_from(millis).ok().map(Duration::from_millis)
}

/// Why a wait gave nothing. A call that ended only during the wait may have left something for the next.
fn nothing(was_over: bool, timeout_ms: i32) -> Status {
    if was_over || timeout_ms < 0 { Status::Ended } else { Status::TimedOut }
}

/// # Safety
/// `data` is NULL, or points to `len` bytes that outlive the result.
unsafe fn bytes<'a>(data: *const u8, len: usize) -> Option<&'a [u8]> {
    // C allows NULL for nothing, and Rust does not.
    if data.is_null() {
        return (len == 0).then_some(&[]);
    }
    // SAFETY: as promised.
    Some(unsafe { std::slice::from_raw_parts(data, len) })
}

/// A path is any bytes on Unix, and UTF-8 elsewhere.
fn path_of(text: &CStr) -> PathBuf {
    #[cfg(unix)]
    return <std::ffi::OsStr as std::os::unix::ffi::OsStrExt>::from_bytes(text.to_bytes()).into();
    #[cfg(not(unix))]
    return text.to_string_lossy().into_owned().into();
}
