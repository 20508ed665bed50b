//! Commands that look at a running node.

use std::io::{self, IsTerminal, Write};
use std::time::Duration;

use crossterm::event::{self, KeyCode, KeyModifiers};
use crossterm::{cursor, execute, queue, terminal};
use grano::Ref;

use super::survey;
use crate::admin::Admin;
use crate::failure::Outcome;
use crate::monitor::retention::Retention;
use crate::monitor::{fleet_view, view};
use crate::output::{self, Output, progress};
use crate::serve::Signals;

pub(super) async fn status(admin: &Ref<Admin>, output: Output) -> Outcome {
    output.show(&admin.status().await??, |status| view::render(status, None, None))
}

pub(super) async fn retention(
    admin: &Ref<Admin>,
    tenant: Option<String>,
    object: Option<String>,
    limit: usize,
    output: Output,
) -> Outcome {
    let retention = progress("Counting references", admin.retention(tenant, object, limit)).await??;
    output.show(&retention, Retention::render)
}

pub(super) async fn top(
    admin: &Ref<Admin>,
    interval: Duration,
    count: Option<usize>,
    output: Output,
) -> Outcome {
    watch(async || admin.status().await?, view::render, interval, count, output).await
}

pub(super) async fn top_of_fleet(
    admin: &Ref<Admin>,
    interval: Duration,
    count: Option<usize>,
    output: Output,
) -> Outcome {
    let look = async || survey::reports(admin, &survey::keys(admin).await?, true).await;
    let render = |now: &Vec<_>, earlier: Option<&Vec<_>>, height| {
        fleet_view::top(now, earlier.map_or(&[], Vec::as_slice), height)
    };
    watch(look, render, interval, count, output).await
}

/// `render` is given the latest look, the one before it, and the screen's height.
async fn watch<T: serde::Serialize>(
    look: impl AsyncFn() -> Outcome<T>,
    render: impl Fn(&T, Option<&T>, Option<usize>) -> String,
    interval: Duration,
    count: Option<usize>,
    output: Output,
) -> Outcome {
    let mut signals = Signals::listen()?;
    let interactive = !output.json && count.is_none() && io::stdout().is_terminal();
    let screen = interactive.then(Screen::take).transpose()?;
    let watch = async {
        let mut ticks = tokio::time::interval(interval.max(Duration::from_millis(50)));
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut earlier = None;
        for _ in 0..count.unwrap_or(usize::MAX) {
            ticks.tick().await;
            let status = look().await?;
            match &screen {
                Some(screen) => screen.draw(|height| render(&status, earlier.as_ref(), Some(height)))?,
                None => {
                    output.show(&status, |status| format!("\n{}", render(status, earlier.as_ref(), None)))?
                }
            }
            if output::reader_has_gone() {
                break;
            }
            earlier = Some(status);
        }
        Ok(())
    };
    tokio::select! {
        outcome = watch => outcome,
        _ = signals.next() => Ok(()),
        _ = async { tokio::task::spawn_blocking(wait_for_quit).await }, if interactive => Ok(()),
    }
}

fn wait_for_quit() -> io::Result<()> {
    loop {
        let Some(key) = event::read()?.as_key_press_event() else { continue };
        let interrupt = key.code == KeyCode::Char('c') && key.modifiers.contains(KeyModifiers::CONTROL);
        if interrupt || matches!(key.code, KeyCode::Char('q') | KeyCode::Esc) {
            return Ok(());
        }
    }
}

/// The whole terminal, given back as it was when dropped.
struct Screen;

impl Screen {
    fn take() -> io::Result<Self> {
        terminal::enable_raw_mode()?;
        let screen = Self;
        execute!(io::stdout(), terminal::EnterAlternateScreen, terminal::DisableLineWrap, cursor::Hide)?;
        Ok(screen)
    }

    fn draw(&self, text: impl FnOnce(usize) -> String) -> io::Result<()> {
        let (width, height) = terminal::size()?;
        let mut frame = Vec::new();
        for (row, line) in (0..height).zip(text(height.into()).lines()) {
            queue!(frame, cursor::MoveTo(0, row), terminal::Clear(terminal::ClearType::CurrentLine))?;
            frame.extend(line.chars().take(width.into()).collect::<String>().as_bytes());
        }
        queue!(frame, terminal::Clear(terminal::ClearType::FromCursorDown))?;
        let mut stdout = io::stdout().lock();
        stdout.write_all(&frame)?;
        stdout.flush()
    }
}

impl Drop for Screen {
    fn drop(&mut self) {
        // A terminal that has gone needs no restoring.
        let _ =
            execute!(io::stdout(), cursor::Show, terminal::EnableLineWrap, terminal::LeaveAlternateScreen);
        let _ = terminal::disable_raw_mode();
    }
}
