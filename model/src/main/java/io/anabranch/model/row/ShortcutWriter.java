package io.anabranch.model.row;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;

import com.google.common.collect.MoreCollectors;
import io.anabranch.model.expr.Arithmetic;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Layout;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.stream.Stream;

/**
 * Generates a {@link Shortcut}: one method with no loop, which finds the fields and then calls
 * {@link ShortcutSteps}. No user's text or name reaches the code.
 */
final class ShortcutWriter {
  private static final ClassDesc BASE = describe(Shortcut.class);
  private static final ClassDesc NAME = ClassDesc.of(Shortcut.class.getName() + "Made");
  private static final ClassDesc BYTES = describe(byte[].class);
  private static final ClassDesc OPERATOR = describe(LongBinaryOperator.class);

  /** The JVM compiles no method of over 8,000 bytes, and inlines only so much into one. */
  private static final int MOST_CALLS = 300;

  /** A tag and a word. */
  private static final int MOST_BYTES_OF_A_CALL = 1 + Long.BYTES;

  /** The method's variables. Where each field starts follows them. */
  private static final int IN = 1;

  private static final int KEY = 2;
  private static final int ROW = 3;
  private static final int END = 4;
  private static final int OUT = 5;
  private static final int AT = 6;
  private static final int START = 7;
  private static final int SPLIT = 8;
  private static final int FIELDS = 9;

  /** Ends the generation. */
  private static final class Uncovered extends RuntimeException {
    Uncovered() {
      super(null, null, false, false);
    }
  }

  private final Layout layout;
  private final CodeBuilder code;
  private final Label refuse;
  private final List<Object> constants = new ArrayList<>();
  private int calls;
  private int copies;
  private int literalBytes;

  private ShortcutWriter(Layout layout, CodeBuilder code) {
    this.layout = layout;
    this.code = code;
    refuse = code.newLabel();
  }

  static Shortcut generate(Layout layout, List<Shortcut.Step> steps) {
    List<ShortcutWriter> writers = new ArrayList<>();
    try {
      byte[] bytes =
          ClassFile.of()
              .build(
                  NAME,
                  type ->
                      withConstructor(type)
                          .withMethodBody(
                              "write",
                              MethodTypeDesc.of(
                                  CD_long, BYTES, CD_int, CD_int, CD_int, BYTES, CD_int),
                              0,
                              code -> writers.add(new ShortcutWriter(layout, code).write(steps))));
      return writers.getLast().instantiate(bytes);
    } catch (Uncovered _) {
      return Shortcut.NONE;
    }
  }

  private static ClassBuilder withConstructor(ClassBuilder type) {
    var signature = MethodTypeDesc.of(CD_void, CD_int, CD_int);
    return type.withSuperclass(BASE)
        .withMethodBody(
            ConstantDescs.INIT_NAME,
            signature,
            0,
            code ->
                code.aload(0)
                    .iload(1)
                    .iload(2)
                    .invokespecial(BASE, ConstantDescs.INIT_NAME, signature)
                    .return_());
  }

  private Shortcut instantiate(byte[] bytes) {
    try {
      return (Shortcut)
          MethodHandles.lookup()
              .defineHiddenClassWithClassData(bytes, List.copyOf(constants), true)
              .lookupClass()
              .getDeclaredConstructor(int.class, int.class)
              .newInstance(copies, literalBytes + calls * MOST_BYTES_OF_A_CALL);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }

  private ShortcutWriter write(List<Shortcut.Step> steps) {
    code.iload(AT).istore(START).iload(AT).istore(SPLIT);
    findFields(steps);
    steps.forEach(this::write);
    code.iload(SPLIT).i2l().loadConstant(Integer.SIZE).lshl().iload(AT).i2l().lor().lreturn();
    code.labelBinding(refuse).loadConstant(Shortcut.REFUSED).lreturn();
    return this;
  }

  /**
   * An index's entry needs only a row's first fields. For all else the whole row must match its
   * layout.
   */
  private void findFields(List<Shortcut.Step> steps) {
    boolean whole =
        steps.stream()
            .anyMatch(step -> step instanceof Shortcut.Row || step instanceof Shortcut.Refuse);
    int count =
        whole
            ? layout.fields().size()
            : steps.stream()
                .flatMap(ShortcutWriter::expressions)
                .flatMap(expr -> Exprs.columns(expr).stream())
                .mapToInt(column -> RowCodec.fieldOf(layout, column) + 1)
                .max()
                .orElse(0);
    code.iload(ROW).iconst_1().iadd().istore(FIELDS);
    for (int field = 0; field < count; field++) {
      code.aload(IN).iload(FIELDS + field);
      call("skip").istore(FIELDS + field + 1);
    }
    code.iload(FIELDS + count).iload(END);
    if (whole) {
      code.if_icmpne(refuse);
    } else {
      code.if_icmpgt(refuse);
    }
  }

  private static Stream<Expr> expressions(Shortcut.Step step) {
    return switch (step) {
      case Shortcut.Where where -> Stream.of(where.condition());
      case Shortcut.Part part -> Stream.of(part.part().value());
      default -> Stream.empty();
    };
  }

  private void write(Shortcut.Step step) {
    switch (step) {
      case Shortcut.Where(Expr condition) -> {
        Label holds = code.newLabel();
        compute(condition).l2i().ifne(holds);
        code.loadConstant(Shortcut.NO_ENTRY).lreturn().labelBinding(holds);
      }
      case Shortcut.Refuse _ -> code.iconst_0().ifeq(refuse);
      case Shortcut.Part part -> part(part);
      case Shortcut.RowKey _ -> copy(KEY, ROW);
      case Shortcut.EndKey(int mostBytes) -> {
        code.iload(AT).istore(SPLIT);
        code.iload(AT).iload(START).isub().loadConstant(mostBytes).if_icmpgt(refuse);
      }
      case Shortcut.RowKeyLength _ -> {
        code.iload(ROW).iload(KEY).isub();
        append("fourBytes");
      }
      case Shortcut.Row(List<Expr> values) -> row(values);
    }
  }

  private void row(List<Expr> values) {
    oneByte(RowFormat.VERSION);
    int[] fields = values.stream().mapToInt(value -> RowCodec.storedField(layout, value)).toArray();
    for (int first = 0, next; first < fields.length; first = next) {
      next = first + 1;
      if (fields[first] >= 0) {
        while (next < fields.length && fields[next] == fields[next - 1] + 1) {
          next++;
        }
        copy(FIELDS + fields[first], FIELDS + fields[next - 1] + 1);
      } else if (values.get(first) instanceof Expr.Constant constant) {
        literal(constant);
      } else if (values.get(first).type().isLong()) {
        compute(values.get(first));
        append("numberField");
      } else {
        throw new Uncovered();
      }
    }
  }

  private void literal(Expr.Constant constant) {
    Buffer field = new Buffer();
    RowFormat.put(constant.type(), Exprs.value(constant), field);
    literalBytes += field.length();
    if (literalBytes >= Shortcut.LONG_ROW_BYTES) {
      throw new Uncovered();
    }
    constant(field.array(), BYTES).iconst_0().loadConstant(field.length());
    append("copy");
  }

  private void part(Shortcut.Part step) {
    Expr value = step.part().value();
    var part = new KeyPart(value.type(), step.part().descending(), step.part().nullsFirst());
    long flip = part.descending() ? -1 : 0;
    int field = RowCodec.storedField(layout, value);
    Label done = code.newLabel();
    if (field >= 0 && step.takesNull()) {
      Label present = code.newLabel();
      header(field).ifne(present);
      oneByte(part.nullByte());
      code.goto_(done).labelBinding(present);
    }
    if (part.isLong()) {
      compute(value).loadConstant(flip);
      append("numberPart");
    } else if (field >= 0 && part.storedFormSorts()) {
      run(field, part.isPadded(), flip);
    } else {
      throw new Uncovered();
    }
    code.labelBinding(done);
  }

  private void run(int field, boolean padded, long flip) {
    copies++;
    header(field).ifeq(refuse);
    code.aload(IN).iload(FIELDS + field);
    if (padded) {
      code.aload(IN).iload(FIELDS + field).iload(FIELDS + field + 1);
      call("unpadded");
    } else {
      code.iload(FIELDS + field + 1);
    }
    code.loadConstant(flip);
    append("runPart");
    code.iload(AT).iflt(refuse);
  }

  /** Pushes a value, after refusing a row in which a field of it is NULL. */
  private CodeBuilder compute(Expr expr) {
    Arithmetic arithmetic = Arithmetic.of(expr, layout).orElseThrow(Uncovered::new);
    Exprs.columns(expr).forEach(column -> header(RowCodec.fieldOf(layout, column)).ifeq(refuse));
    push(arithmetic);
    return code;
  }

  private void push(Arithmetic arithmetic) {
    switch (arithmetic) {
      case Arithmetic.Literal(long value) -> code.loadConstant(value);
      case Arithmetic.Field(int field) -> {
        code.aload(IN).iload(FIELDS + field);
        call("number");
      }
      case Arithmetic.Operation(LongBinaryOperator operator, Arithmetic left, Arithmetic right) -> {
        countCall();
        constant(operator, OPERATOR);
        push(left);
        push(right);
        code.invokeinterface(OPERATOR, "applyAsLong", MethodTypeDesc.of(CD_long, CD_long, CD_long));
      }
    }
  }

  private CodeBuilder header(int field) {
    return code.aload(IN).iload(FIELDS + field).baload();
  }

  private void oneByte(int value) {
    code.loadConstant(value);
    append("oneByte");
  }

  private void copy(int fromVariable, int toVariable) {
    copies++;
    code.aload(IN).iload(fromVariable).iload(toVariable);
    append("copy");
  }

  /** Pushes an object that the compiler takes for a constant. */
  private CodeBuilder constant(Object value, ClassDesc type) {
    constants.add(value);
    return code.ldc(
        DynamicConstantDesc.ofNamed(
            ConstantDescs.BSM_CLASS_DATA_AT,
            ConstantDescs.DEFAULT_NAME,
            type,
            constants.size() - 1));
  }

  /** Calls a writer, whose first arguments are on the stack. */
  private void append(String name) {
    code.aload(OUT).iload(AT);
    call(name).istore(AT);
  }

  private CodeBuilder call(String name) {
    countCall();
    Method method =
        Stream.of(ShortcutSteps.class.getDeclaredMethods())
            .filter(each -> each.getName().equals(name))
            .collect(MoreCollectors.onlyElement());
    return code.invokestatic(
        describe(ShortcutSteps.class),
        name,
        MethodType.methodType(method.getReturnType(), method.getParameterTypes())
            .describeConstable()
            .orElseThrow());
  }

  private void countCall() {
    if (++calls > MOST_CALLS) {
      throw new Uncovered();
    }
  }

  private static ClassDesc describe(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
