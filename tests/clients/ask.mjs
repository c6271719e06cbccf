// Streams one answer through an official Node client. It takes the same arguments as ask.py.

import { Ollama } from "ollama";
import OpenAI from "openai";

const [client, model, question, headers] = process.argv.slice(2);
const openai = new OpenAI({ defaultHeaders: JSON.parse(headers) });
const print = (text) => process.stdout.write(text);

if (client === "node_ollama") {
  const ollama = new Ollama({ host: new URL(process.env.OPENAI_BASE_URL).origin, headers: JSON.parse(headers) });
  const messages = [{ role: "user", content: question }];
  for await (const part of await ollama.chat({ model, messages, options: { temperature: 0 }, stream: true })) print(part.message.content);
} else if (client === "node_chat") {
  const stream = openai.chat.completions.stream({ model, temperature: 0, messages: [{ role: "user", content: question }] });
  await stream.on("content", print).finalChatCompletion();
} else {
  const stream = openai.responses.stream({ model, temperature: 0, input: question });
  await stream.on("response.output_text.delta", (event) => print(event.delta)).finalResponse();
}
