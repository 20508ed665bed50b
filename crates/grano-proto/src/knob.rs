//! Switches for trials.
pub fn knob(i: usize) -> u32 {
    static K: std::sync::OnceLock<Vec<u32>> = std::sync::OnceLock::new();
    K.get_or_init(|| (0..16).map(|i| std::env::var(format!("K{i}")).ok().and_then(|it| it.parse().ok()).unwrap_or(0)).collect())[i]
}
