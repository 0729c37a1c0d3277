// One party on pion. ../party.py describes its input and output. Its media is made up, and it counts packets and frames.
package main

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/pion/webrtc/v4"
	"github.com/pion/webrtc/v4/pkg/media"
)

var options struct {
	Offers    bool
	Kinds     []string
	SlowClock bool `json:"slow_clock"`
	Turn      *struct{ Urls, Username, Credential string }
	Local     *struct{ Ufrag, Pwd string }
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func say(what any) { fmt.Println(string(must(json.Marshal(what)))) }

func connection() *webrtc.PeerConnection {
	config, settings := webrtc.Configuration{}, webrtc.SettingEngine{}
	if turn := options.Turn; turn != nil {
		config.ICEServers = []webrtc.ICEServer{{URLs: []string{turn.Urls}, Username: turn.Username, Credential: turn.Credential}}
		config.ICETransportPolicy = webrtc.ICETransportPolicyRelay
	}
	if local := options.Local; local != nil {
		settings.SetICECredentials(local.Ufrag, local.Pwd)
	}
	return must(webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(config))
}

func send(peer *webrtc.PeerConnection, mime, kind string, every time.Duration, bytes int) {
	if !slices.Contains(options.Kinds, kind) {
		return
	}
	track := must(webrtc.NewTrackLocalStaticSample(webrtc.RTPCodecCapability{MimeType: mime}, kind, "party"))
	sender := must(peer.AddTrack(track))
	go func() {
		for err := error(nil); err == nil; _, _, err = sender.ReadRTCP() {
		}
	}()
	interval := every
	if options.SlowClock {
		interval = every * 104 / 100
	}
	go func() {
		for range time.Tick(interval) {
			data := make([]byte, bytes)
			rand.Read(data)
			track.WriteSample(media.Sample{Data: data, Duration: every})
		}
	}()
}

func receive(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
	var newest *uint32
	for packet, _, err := track.ReadRTP(); err == nil; packet, _, err = track.ReadRTP() {
		isNew := newest == nil || int32(packet.Timestamp-*newest) > 0
		if isNew && (packet.Marker || track.Kind() == webrtc.RTPCodecTypeAudio) {
			newest = &packet.Timestamp
			say(map[string]string{"got": track.Kind().String()})
		}
	}
}

func talk(channel *webrtc.DataChannel) {
	channel.OnMessage(func(webrtc.DataChannelMessage) { say(map[string]string{"got": "data"}) })
	channel.OnOpen(func() {
		for range time.Tick(100 * time.Millisecond) {
			channel.SendText("hello")
		}
	})
}

func describe(peer *webrtc.PeerConnection, description webrtc.SessionDescription) {
	gathered := webrtc.GatheringCompletePromise(peer)
	must(0, peer.SetLocalDescription(description))
	<-gathered
	say(peer.LocalDescription())
}

func main() {
	must(0, json.Unmarshal([]byte(os.Args[1]), &options))
	peer := connection()
	peer.OnConnectionStateChange(func(state webrtc.PeerConnectionState) { say(map[string]string{"state": state.String()}) })
	peer.OnTrack(receive)
	peer.OnDataChannel(talk)
	send(peer, webrtc.MimeTypeOpus, "audio", 20*time.Millisecond, 80)
	send(peer, webrtc.MimeTypeVP8, "video", 100*time.Millisecond, 2000)
	if options.Offers {
		if slices.Contains(options.Kinds, "data") {
			talk(must(peer.CreateDataChannel("data", nil)))
		}
		describe(peer, must(peer.CreateOffer(nil)))
	}
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		var theirs webrtc.SessionDescription
		must(0, json.Unmarshal(input.Bytes(), &theirs))
		must(0, peer.SetRemoteDescription(theirs))
		if theirs.Type == webrtc.SDPTypeOffer {
			describe(peer, must(peer.CreateAnswer(nil)))
		}
	}
}
