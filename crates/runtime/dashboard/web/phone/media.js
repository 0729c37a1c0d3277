// What a party sends.

const [WIDTH, HEIGHT, FRAMES_PER_S] = [320, 180, 25];

/** The camera and microphone, if there are any and the visitor allows it. */
export async function camera(signal) {
  const video = { width: 2 * WIDTH, height: 2 * HEIGHT, frameRate: FRAMES_PER_S };
  const stream = await navigator.mediaDevices?.getUserMedia({ audio: true, video }).catch(console.warn);
  const stop = () => stream?.getTracks().forEach((track) => track.stop());
  if (signal.aborted) stop();
  else signal.addEventListener("abort", stop);
  return stream;
}

/** A moving picture with a clock in it, and a steady tone, so that any gap can be seen and heard. */
export function testCard(name, party, signal) {
  signal.throwIfAborted();
  const canvas = Object.assign(document.createElement("canvas"), { width: WIDTH, height: HEIGHT });
  const painter = setInterval(
    () => paint(canvas.getContext("2d"), name, [175, 260][party]),
    1000 / FRAMES_PER_S,
  );

  const audio = new AudioContext();
  const [tone, output] = [
    new OscillatorNode(audio, { frequency: [330, 440][party] }),
    audio.createMediaStreamDestination(),
  ];
  tone.connect(new GainNode(audio, { gain: 0.05 })).connect(output);
  tone.start();

  signal.addEventListener("abort", () => (clearInterval(painter), audio.close()));
  return new MediaStream([...output.stream.getTracks(), ...canvas.captureStream().getTracks()]);
}

function paint(pen, name, hue) {
  const now = new Date();
  const sky = pen.createLinearGradient(0, 0, WIDTH, HEIGHT);
  sky.addColorStop(0, `hsl(${hue} 60% 32%)`);
  sky.addColorStop(1, `hsl(${hue + 45} 65% 16%)`);
  Object.assign(pen, { fillStyle: sky }).fillRect(0, 0, WIDTH, HEIGHT);
  pen.fillStyle = `hsl(${hue} 90% 75%)`;
  for (let x = 14; x < WIDTH - 10; x += 12) {
    const height = 22 + 16 * Math.sin(x / 30 - now / 220);
    pen.fillRect(x, 142 - height / 2, 5, height);
  }
  Object.assign(pen, {
    fillStyle: "#fff",
    textAlign: "center",
    font: "600 34px Inter, system-ui, sans-serif",
  });
  pen.fillText(name, WIDTH / 2, 58, WIDTH - 20);
  pen.font = "22px ui-monospace, monospace";
  pen.fillText(
    `${now.toLocaleTimeString("en-GB")}.${Math.floor(now.getMilliseconds() / 100)}`,
    WIDTH / 2,
    94,
  );
}
