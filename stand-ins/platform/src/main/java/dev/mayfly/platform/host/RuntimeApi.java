package dev.mayfly.platform.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.platform.admin.Ending;
import dev.mayfly.platform.link.Loop;
import dev.mayfly.platform.link.Payloads;
import dev.mayfly.platform.link.ToHost;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Lambda's Runtime API for one sandbox, on a loopback port of its own. The port is what identifies
 * the sandbox, so no request on it can reach another's invocation.
 */
final class RuntimeApi extends SimpleChannelInboundHandler<FullHttpRequest> {
  static final String REGION = "us-east-1";
  private static final String ROOT = "/2018-06-01/runtime/";
  private static final Pattern RESULT =
      Pattern.compile("POST " + ROOT + "invocation/([^/]+)/(response|error)");
  private static final byte[] ACCEPTED = "{\"status\":\"OK\"}".getBytes(UTF_8);

  private final Sandbox sandbox;

  private RuntimeApi(Sandbox sandbox) {
    this.sandbox = sandbox;
  }

  static ChannelFuture listen(Loop loop, Sandbox sandbox) {
    return new ServerBootstrap()
        .group(loop.group())
        .channel(NioServerSocketChannel.class)
        .childHandler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) {
                channel
                    .pipeline()
                    .addLast(
                        new HttpServerCodec(),
                        new HttpServerKeepAliveHandler(),
                        new SizeLimit(sandbox),
                        new RuntimeApi(sandbox));
              }
            })
        .bind(InetAddress.getLoopbackAddress(), 0);
  }

  /** Answers a waiting {@code invocation/next}. */
  static void deliver(Channel waiting, ToHost.Invoke invoke) {
    long now = System.currentTimeMillis();
    String trace = invoke.run().replace("-", "");
    FullHttpResponse response = response(HttpResponseStatus.OK, invoke.payload());
    response
        .headers()
        .set("Lambda-Runtime-Aws-Request-Id", invoke.requestId())
        .set("Lambda-Runtime-Deadline-Ms", now + invoke.lifetime().toMillis())
        .set(
            "Lambda-Runtime-Invoked-Function-Arn",
            "arn:aws:lambda:" + REGION + ":000000000000:function:" + invoke.function())
        .set(
            "Lambda-Runtime-Trace-Id",
            "Root=1-%08x-%s;Parent=%s;Sampled=0"
                .formatted(now / 1000, trace.substring(0, 24), trace.substring(16)));
    var _ = waiting.writeAndFlush(response);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    String route = request.method() + " " + request.uri();
    byte[] body = ByteBufUtil.getBytes(request.content());
    Matcher result = RESULT.matcher(route);
    if (route.equals("GET " + ROOT + "invocation/next")) {
      sandbox.askedForNext(context.channel());
    } else if (result.matches()) {
      Ending ending = result.group(2).equals("error") ? Ending.FUNCTION_ERROR : Ending.RESPONDED;
      if (sandbox.isRunning(result.group(1))) {
        reply(context, HttpResponseStatus.ACCEPTED, ACCEPTED);
        sandbox.answered(ending, body);
      } else {
        byte[] error = Payloads.error("InvalidRequestID", "Invalid request ID");
        reply(context, HttpResponseStatus.BAD_REQUEST, error);
      }
    } else if (route.equals("POST " + ROOT + "init/error")) {
      reply(context, HttpResponseStatus.ACCEPTED, ACCEPTED);
      sandbox.destroy(Ending.EXITED, body);
    } else {
      reply(context, HttpResponseStatus.NOT_FOUND, Payloads.error("NotFound", route));
    }
  }

  /** A killed worker's connection is reset. Its exit is reported by other means. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  private static void reply(ChannelHandlerContext context, HttpResponseStatus status, byte[] body) {
    var _ = context.writeAndFlush(response(status, body));
  }

  private static FullHttpResponse response(HttpResponseStatus status, byte[] body) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    return response;
  }

  /** A response over the limit gets 413, and the caller gets a function error. */
  private static final class SizeLimit extends HttpObjectAggregator {
    private final Sandbox sandbox;

    SizeLimit(Sandbox sandbox) {
      super(Payloads.MAX_BYTES);
      this.sandbox = sandbox;
    }

    @Override
    protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage message)
        throws Exception {
      super.handleOversizedMessage(context, message);
      String cause = "The response is larger than " + Payloads.MAX_BYTES + " bytes";
      sandbox.answered(
          Ending.FUNCTION_ERROR, Payloads.error("Function.ResponseSizeTooLarge", cause));
    }
  }
}
