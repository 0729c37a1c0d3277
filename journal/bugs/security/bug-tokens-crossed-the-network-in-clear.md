# Tokens and calls' secrets crossed the network in clear

Status: mended

**Found by** reading.

**How it showed.** In a fleet that was deployed by the manual, each `status` sent every relay's admin token in plain HTTP, and each scrape the metrics token. So did a minter or a dashboard that listened beyond loopback.

**Cause.** Those ports had no TLS, since certificates would have to be issued, copied and renewed.

**Fix.** A server's Ed25519 key is derived from its token (`admin/tls.rs`), and its port takes both TLS and plain HTTP. An upgraded relay needs no new file.
Commands believe only that certificate, and never fall back beyond loopback: any impostor could claim to be a relay of 0.2.0. The minter and the dashboard refuse plain HTTP from other hosts.
The relay's own key would not have done, since a scraper has no directory. Signed requests would have left the answers, which name callers, in clear.

**What it cost.** One more round trip for each connection. The new `status`, `trace`, `route`, `renew` and dashboard can't read a relay of 0.2.0, except through a tunnel.
A proxy on another host than the minter must speak TLS to it. Prometheus goes on sending its token in clear until its configuration is changed, and a relay logs that.

**What is left.** Browsers take no Ed25519 certificate, so the dashboard's is self-signed, and stops only eavesdroppers. Votes hold no secret, and are [signed](bug-votes-could-be-forged.md).

**Tests.** `no_token_or_secret_crosses_the_network_in_clear` (fleet) searches a capture between two namespaces. `every_panel_has_data_and_every_alert_can_be_evaluated` scrapes by TLS with a real Prometheus.
