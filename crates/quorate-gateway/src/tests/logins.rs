//! Wrong passwords are limited for each address, whatever connections they come on.

use super::Gateway;
use crate::users::Users;

fn gateway(password: &str) -> Gateway {
    Gateway::with(|shared| shared.users = Users::sole(Some(password)))
}

/// Sends `login` with each of the passwords at once, and gives the first words of the replies.
async fn codes(gateway: &Gateway, login: &str, passwords: &[String]) -> Vec<String> {
    let mut peer = gateway.connect();
    peer.send(String::from_iter(passwords.iter().map(|it| format!("{login} {it}\n")))).await;
    let lines = peer.first_lines(passwords.len()).await;
    lines.iter().map(|line| line.split(' ').next().unwrap().to_owned()).collect()
}

fn guesses(range: std::ops::Range<u32>) -> Vec<String> {
    range.map(|guess| guess.to_string()).collect()
}

#[tokio::test(start_paused = true)]
async fn an_address_gets_ten_guesses_and_then_one_a_second() {
    let (gateway, right) = (gateway("secret"), ["secret".to_owned()]);
    assert_eq!(codes(&gateway, "AUTH", &guesses(0..10)).await, ["-WRONGPASS"; 10]);
    for login in ["AUTH", "AUTH default", "HELLO 3 AUTH default"] {
        assert_eq!(codes(&gateway, login, &guesses(10..12)).await, ["-ERR"; 2]);
        assert_eq!(codes(&gateway, login, &right).await, ["-ERR"]);
    }
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert_eq!(codes(&gateway, "AUTH", &right).await, ["+OK"]);
    assert_eq!(codes(&gateway, "AUTH", &guesses(10..12)).await, ["-WRONGPASS", "-ERR"]);
}

#[tokio::test(start_paused = true)]
async fn an_old_password_or_a_wrong_user_shuts_nobody_out() {
    let gateway = gateway("secret");
    for (login, password) in [("AUTH", "old"), ("AUTH other", "secret")] {
        assert_eq!(codes(&gateway, login, &vec![password.into(); 50]).await, ["-WRONGPASS"; 50]);
        assert_eq!(gateway.connect().ask("AUTH secret").await, "+OK|");
    }
}

#[tokio::test(start_paused = true)]
async fn no_guesser_shuts_out_a_password_that_is_too_long_to_guess() {
    let password = "0123456789abcdef".repeat(2);
    let gateway = gateway(&password);
    assert_eq!(codes(&gateway, "AUTH", &guesses(0..50)).await, ["-WRONGPASS"; 50]);
    assert_eq!(codes(&gateway, "AUTH", &[password]).await, ["+OK"]);
}
